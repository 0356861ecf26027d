#include "io/net/rpc_server.h"

#include <fmt/core.h>
#include <sys/socket.h>

#include <map>

#include "base/check.h"
#include "io/net/address.h"
#include "io/net/connection.h"
#include "io/net/tcp.h"
#include "io/net/tls_stream.h"
#include "wire/reply.h"

namespace shardkeep::net {
namespace {

constexpr int kAcceptsPerTurn = 64;
constexpr Duration kAcceptRetryDelay = 100ms;

// The server's end of one connection. It stops reading requests while the client does not read its
// replies.
class Guest final : public Connection {
 public:
  Guest(boost::asio::io_context& io, Runtime& runtime, const Host& host,
        std::function<void()> on_gone)
      : Connection(io, runtime, FrameKind::kRequest),
        visit_(host.door ? host.door->admit([this] { return peer_is_node(); }) : nullptr),
        service_(visit_ ? *visit_ : *host.service),
        on_gone_(std::move(on_gone)),
        welcome_(visit_ == nullptr) {
    if (!welcome_) reader().allow_headers_of(kMaxStrangerHeaderBytes);
    look_later();
  }

 private:
  // A reply that is still owed. It ends when the service replies, or drops the last copy of its
  // Responder.
  class Debt {
   public:
    Debt(Guest& guest, uint64_t call_id, wire::Priority priority)
        : guest_(std::static_pointer_cast<Guest>(guest.shared_from_this())),
          call_id_(call_id),
          priority_(priority) {
      ++guest.debts_;
    }
    Debt(const Debt&) = delete;
    Debt& operator=(const Debt&) = delete;
    ~Debt() { settle(); }

    void pay(const wire::Reply& reply, Bytes payload) {
      if (const auto guest = guest_.lock()) {
        guest->send_reply(call_id_, priority_, reply, std::move(payload));
      }
      settle();
    }

   private:
    void settle() {
      if (const auto guest = std::exchange(guest_, {}).lock()) {
        --guest->debts_;
        guest->resume_reading();
      }
    }

    std::weak_ptr<Guest> guest_;
    uint64_t call_id_;
    wire::Priority priority_;
  };

  void look_later() {
    look_ = runtime().clock.after(kLookPeriod, [this] {
      const int patience = payload_.size() > 0 ? kMaxLooksAtOneFragment : kMaxIdleLooks;
      const bool stranger = visit_ != nullptr && visit_->is_stranger();
      if (++idle_looks_ <= patience && !stranger) return look_later();
      runtime().counters.add(stranger ? "net.strangers_dismissed" : "net.idlers_dismissed");
      fail("dismissed");
    });
  }

  void welcome_if_known() {
    if (welcome_ || visit_->is_stranger()) return;
    welcome_ = true;
    reader().allow_headers_of(kMaxHeaderBytes);
  }

  bool on_header(const FramePrefix& prefix, ByteView header) override {
    if (!request_.ParseFromArray(header.data(), static_cast<int>(header.size()))) return false;
    if (prefix.payload_bytes == 0) return true;
    payload_ = service_.landing_for(request_, prefix.payload_bytes);
    check(payload_.size() == 0 || payload_.size() == prefix.payload_bytes,
          "a landing is the size of its payload");
    reader().land_in(payload_.span);
    idle_looks_ = 0;
    return true;
  }

  void on_frame_end(const FramePrefix& prefix) override {
    auto debt = std::make_shared<Debt>(*this, prefix.call_id, request_.priority());
    service_.handle(request_, std::exchange(payload_, {}),
                    [debt = std::move(debt)](const wire::Reply& reply, Bytes payload) {
                      debt->pay(reply, std::move(payload));
                    });
    idle_looks_ = 0;
    welcome_if_known();
  }

  void on_broken(const std::string& /*why*/) override { on_gone_(); }

  bool wants_frames() const override {
    const size_t most = welcome_ ? kMaxOwedReplies : kMaxStrangerOwedReplies;
    return debts_ + queue().frames() < most && queue().bytes() < kMaxQueuedReplyBytes;
  }

  void send_reply(uint64_t call_id, wire::Priority priority, const wire::Reply& reply,
                  Bytes payload) {
    if (closed()) return;
    auto frame = make_frame(FrameKind::kReply, call_id, reply, payload.span);
    if (!frame) {
      const auto refusal = reply_of(wire::Reply::INVALID, "the reply is too large to send");
      return send_reply(call_id, priority, refusal, {});
    }
    frame->payload_owner = std::move(payload.owner);
    send(priority, std::move(*frame));
  }

  std::unique_ptr<Visit> visit_;
  Service& service_;
  std::function<void()> on_gone_;
  bool welcome_;
  int idle_looks_ = 0;
  Pending look_;
  wire::Request request_;
  Bytes payload_;
  size_t debts_ = 0;
};

class Listener final : public Listening {
 public:
  Listener(boost::asio::io_context& io, Runtime& runtime, Socket socket, const Host& host)
      : io_(io),
        runtime_(runtime),
        socket_(std::move(socket)),
        port_(local_port(socket_)),
        host_(host) {
    wait_for_callers();
  }
  ~Listener() override {
    for (const auto& [number, guest] : guests_) guest->close();
  }

  uint16_t port() const override { return port_; }

 private:
  void wait_for_callers() {
    socket_.async_wait(Socket::wait_read, [this, alive = std::weak_ptr(alive_)](auto) {
      if (!alive.expired()) accept_for_a_turn();
    });
  }

  void accept_for_a_turn() {
    for (int i = 0; i < kAcceptsPerTurn; ++i) {
      if (guests_.size() >= kMaxAcceptedConnections) return wait_for_room();
      const int descriptor =
          accept4(socket_.native_handle(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
      if (descriptor >= 0) {
        admit(descriptor);
      } else if (errno == EAGAIN) {
        break;
      } else if (errno != ECONNABORTED && errno != EINTR) {
        return wait_for_room();  // Out of descriptors or memory.
      }
    }
    wait_for_callers();
  }

  void wait_for_room() {
    runtime_.counters.add("net.accept_pauses");
    retry_ = runtime_.clock.after(kAcceptRetryDelay, [this] { accept_for_a_turn(); });
  }

  void admit(int descriptor) {
    const uint64_t number = ++last_number_;
    auto guest =
        std::make_shared<Guest>(io_, runtime_, host_, [this, number] { guests_.erase(number); });
    auto stream = make_tcp_stream(io_, descriptor, host_.mapped);
    if (host_.tls) stream = make_tls_stream(io_, std::move(stream), host_.tls->start_serving());
    guest->attach(std::move(stream));
    guests_.emplace(number, std::move(guest));
  }

  boost::asio::io_context& io_;
  Runtime& runtime_;
  Socket socket_;
  uint16_t port_;
  Host host_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();  // Asio calls back even when cancelled.
  std::map<uint64_t, std::shared_ptr<Guest>> guests_;
  uint64_t last_number_ = 0;
  Pending retry_;
};

}  // namespace

Result<std::unique_ptr<Listening>> listen(boost::asio::io_context& io, Runtime& runtime,
                                          const Address& address, const Host& host) {
  const auto cannot = [&](ErrorCode code, const std::string& why) {
    return Error{code, fmt::format("cannot listen at {}: {}", address, why)};
  };
  const auto parsed = parse_address(address);
  if (!parsed) return parsed.error();

  using Resolver = boost::asio::ip::tcp::resolver;
  boost::system::error_code error;
  const auto found = Resolver(io).resolve(parsed->host, std::to_string(parsed->port),
                                          Resolver::numeric_service, error);
  if (error || found.empty()) return cannot(ErrorCode::kInvalid, error.message());

  auto socket = start_listening(io, *found.begin());
  if (!socket) return cannot(socket.error().code, socket.error().message);
  return std::unique_ptr<Listening>(
      std::make_unique<Listener>(io, runtime, std::move(*socket), host));
}

}  // namespace shardkeep::net

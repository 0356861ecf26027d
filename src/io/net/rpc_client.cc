#include "io/net/rpc_client.h"

#include <fmt/core.h>

#include "io/net/connection.h"
#include "io/net/dial.h"
#include "io/net/tls_stream.h"
#include "wire/reply.h"

namespace shardkeep::net {

// One connection and the calls that are open on it. A cancelled call leaves nothing behind: a reply
// whose id is unknown is skipped.
class RpcClient::ClientConnection final : public Connection {
 public:
  ClientConnection(RpcClient& caller, Route route)
      : Connection(caller.io_, caller.runtime_, FrameKind::kReply),
        client_(caller),
        route_(std::move(route)) {
    const auto role = route_.second == TrafficClass::kBackground ? SocketRole::kBackground
                                                                 : SocketRole::kForeground;
    dial_ = dial(caller.io_, runtime(), route_.first, role, [this](auto stream) {
      dial_.reset();
      stream ? attach(secured(std::move(*stream))) : fail(stream.error().message);
    });
    set_class(route_.second);
    if (caller.credentials_.tls) say_hello();
  }

  Pending start(const wire::Request& request, CallBuffers buffers, ReplyHandler on_reply) {
    used_ = true;
    if (calls_.size() >= kMaxOpenCalls) {
      return refuse(reply_of(wire::Reply::UNREACHABLE, route_.first + ": too many open calls"),
                    std::move(on_reply));
    }
    const uint64_t id = ++last_id_;
    auto frame = make_frame(FrameKind::kRequest, id, request, buffers.payload);
    if (!frame) {
      return refuse(reply_of(wire::Reply::INVALID, "the request is too large to send"),
                    std::move(on_reply));
    }
    auto call = std::make_unique<Call>();
    call->connection = this;
    call->id = id;
    call->ticket = send(request.priority(), std::move(*frame));
    call->receive_buffer = buffers.receive_buffer;
    call->on_reply = std::move(on_reply);
    calls_.emplace_hint(calls_.end(), id, call.get());
    return call;
  }

  bool idle_since_last_asked() { return !std::exchange(used_, false) && calls_.empty(); }

 private:
  struct Call final : Operation {
    ~Call() override {
      if (connection != nullptr) connection->detach(*this);
    }

    ClientConnection* connection = nullptr;  // While the call is open.
    uint64_t id = 0;
    SendQueue::Ticket ticket;
    ByteSpan receive_buffer;
    ReplyHandler on_reply;
  };

  std::unique_ptr<ByteStream> secured(std::unique_ptr<ByteStream> stream) const {
    Tls* tls = client_.credentials_.tls.get();
    if (tls == nullptr) return stream;
    return make_tls_stream(client_.io_, std::move(stream), tls->start_calling(kNodeName));
  }

  // Nodes send Hello too, because a server accepts only small frames until it has seen one. The
  // reply is not awaited: if the token is bad, every later call is denied.
  void say_hello() {
    wire::Request request;
    request.mutable_hello()->set_token(client_.credentials_.token);
    if (auto frame = make_frame(FrameKind::kRequest, ++last_id_, request, {})) {
      send(wire::CONTROL, std::move(*frame));
    }
  }

  bool on_header(const FramePrefix& prefix, ByteView header) override {
    if (!reply_.ParseFromArray(header.data(), static_cast<int>(header.size()))) return false;
    const auto found = calls_.find(prefix.call_id);
    if (found == calls_.end()) return true;
    arriving_ = found->second;
    reply_.set_arrived_ns(stamp_of(arrival()));
    if (reply_.status() != wire::Reply::OK) return true;
    if (prefix.payload_bytes == arriving_->receive_buffer.size()) {
      reader().receive_into(arriving_->receive_buffer);
    } else {
      reply_ = reply_of(wire::Reply::INVALID,
                        fmt::format("{} sent {} bytes instead of {}", route_.first,
                                    prefix.payload_bytes, arriving_->receive_buffer.size()));
    }
    return true;
  }

  void on_frame_end(const FramePrefix& /*prefix*/) override {
    if (arriving_ != nullptr) complete(*arriving_, reply_);
  }

  void on_broken(const std::string& why) override {
    // This comes first, so that a handler that calls again opens a new connection.
    client_.connections_.erase(route_);
    while (!calls_.empty()) {
      auto reply = reply_of(wire::Reply::UNREACHABLE, fmt::format("{}: {}", route_.first, why));
      complete(*calls_.begin()->second, reply);
    }
  }

  void complete(Call& call, wire::Reply& reply) {
    detach(call);
    finish(call.on_reply, reply);
  }

  // After this, the transport no longer touches the caller's buffers.
  void detach(Call& call) {
    queue().withdraw(call.ticket, runtime().buffers);
    if (arriving_ == &call) {
      reader().skip_rest_of_payload();
      arriving_ = nullptr;
    }
    calls_.erase(call.id);
    call.connection = nullptr;
  }

  Pending refuse(wire::Reply reply, ReplyHandler on_reply) {
    return runtime().clock.after(
        0s,
        [reply = std::move(reply), on_reply = std::move(on_reply)]() mutable { on_reply(reply); });
  }

  RpcClient& client_;
  Route route_;
  Pending dial_;
  std::map<uint64_t, Call*> calls_;
  uint64_t last_id_ = 0;
  Call* arriving_ = nullptr;  // The call whose reply is being read.
  wire::Reply reply_;
  bool used_ = false;
};

Pending RpcClient::call(const Address& to, const wire::Request& request, CallBuffers buffers,
                        ReplyHandler on_reply) {
  return connection_for({to, class_of(request.priority())})
      .start(request, buffers, std::move(on_reply));
}

RpcClient::ClientConnection& RpcClient::connection_for(const Route& route) {
  auto& connection = connections_[route];
  if (connection == nullptr) connection = std::make_shared<ClientConnection>(*this, route);
  if (idle_check_ == nullptr) {
    idle_check_ = runtime_.clock.after(kIdlePeriod, [this] { close_idle_connections(); });
  }
  return *connection;
}

void RpcClient::close_idle_connections() {
  std::erase_if(connections_,
                [](const auto& entry) { return entry.second->idle_since_last_asked(); });
  idle_check_ = connections_.empty()
                    ? nullptr
                    : runtime_.clock.after(kIdlePeriod, [this] { close_idle_connections(); });
}

}  // namespace shardkeep::net

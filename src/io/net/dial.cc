#include "io/net/dial.h"

#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <list>
#include <vector>

#include "io/net/address.h"
#include "io/net/limits.h"
#include "io/net/name_lookup.h"

namespace shardkeep::net {
namespace {

class Dial final : public Operation {
 public:
  Dial(boost::asio::io_context& io, Runtime& runtime, const Address& to, SocketOptions options,
       Callback<std::unique_ptr<ByteStream>> done, size_t skip)
      : io_(io), runtime_(runtime), options_(options), skip_(skip), done_(std::move(done)) {
    const auto address = parse_address(to);
    if (!address) {
      fail_soon(address.error().message);
      return;
    }
    boost::system::error_code not_a_number;
    const auto ip = boost::asio::ip::make_address(address->host, not_a_number);
    if (not_a_number) {
      resolve(*address);
    } else {
      endpoints_.emplace_back(ip, address->port);
      attempt();
    }
  }

 private:
  void resolve(const HostPort& address) {
    lookup_ = look_up(io_, address, [this](Result<std::vector<Endpoint>> found) {
      if (!found) return fail_soon(found.error().message);
      endpoints_ = *std::move(found);
      attempt();
    });
  }

  void attempt() {
    if (attempts_ == endpoints_.size()) return;
    redial_ = attempts_ + 1 == endpoints_.size()
                  ? nullptr
                  : runtime_.clock.after(kNextAddressDelay, [this] { attempt(); });
    auto started =
        start_connecting(io_, endpoints_[(skip_ + attempts_++) % endpoints_.size()], options_);
    if (!started) return on_failure(started.error().message);
    Socket& socket = sockets_.emplace_back(std::move(*started));
    socket.async_wait(Socket::wait_write, [this, &socket, alive = std::weak_ptr(alive_)](auto) {
      if (alive.expired()) return;
      if (const int error = connect_error(socket)) return on_failure(describe_errno(error));
      enlarge_receive_buffer(socket);
      end(make_tcp_stream(std::move(socket)));
    });
  }

  // A name may have several addresses, of which only one listens.
  void on_failure(const std::string& why) {
    if (++failures_ >= endpoints_.size()) return fail_soon(why);
    redial_ = runtime_.clock.after(0s, [this] { attempt(); });
  }

  void fail_soon(const std::string& why) {
    failure_ = runtime_.clock.after(0s, [this, why] { end(Error{ErrorCode::kUnavailable, why}); });
  }

  void end(Result<std::unique_ptr<ByteStream>> result) {
    alive_.reset();
    redial_.reset();
    failure_.reset();
    sockets_.clear();
    finish(done_, std::move(result));
  }

  boost::asio::io_context& io_;
  Runtime& runtime_;
  SocketOptions options_;
  size_t skip_;
  Callback<std::unique_ptr<ByteStream>> done_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();  // Asio calls back even when cancelled.
  Pending lookup_;
  std::vector<Endpoint> endpoints_;
  std::list<Socket> sockets_;
  size_t attempts_ = 0;
  size_t failures_ = 0;
  Pending redial_;
  Pending failure_;
};

}  // namespace

Pending dial(boost::asio::io_context& io, Runtime& runtime, const Address& to,
             SocketOptions options, Callback<std::unique_ptr<ByteStream>> done, size_t skip) {
  runtime.counters.add("net.dials");
  return std::make_unique<Dial>(io, runtime, to, options, std::move(done), skip);
}

bool lacks_descriptors() {
  const int probe = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (probe < 0) return errno == EMFILE || errno == ENFILE;
  close(probe);
  return false;
}

}  // namespace shardkeep::net

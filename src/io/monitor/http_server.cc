#include "io/monitor/http_server.h"

#include <fmt/core.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <map>

#include "io/monitor/limits.h"
#include "io/monitor/web_request.h"
#include "io/net/address.h"

namespace shardkeep {
namespace {

namespace http = boost::beast::http;
using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr const char* kNothingFromElsewhere =
    "default-src 'none'; script-src 'unsafe-inline'; style-src 'unsafe-inline'; "
    "connect-src 'self'; frame-ancestors 'none'";

// Asio calls back even after a cancellation, so a connection keeps itself alive. It has ended once
// its socket is closed.
class HttpConnection : public std::enable_shared_from_this<HttpConnection> {
 public:
  HttpConnection(tcp::socket socket, const WebHandler& handler, std::function<void()> on_end)
      : socket_(std::move(socket)), handler_(handler), on_end_(std::move(on_end)) {}

  void start(Clock& clock) {
    deadline_ = clock.after(kMaxHttpConnectionTime, [this] { finish(on_end_); });
    http::async_read(socket_, buffer_, request_,
                     [self = shared_from_this()](error_code error, size_t) {
                       if (self->socket_.is_open()) error ? finish(self->on_end_) : self->handle();
                     });
  }

  void close() {
    error_code ignored;
    std::ignore = socket_.close(ignored);
    deadline_ = nullptr;
  }

 private:
  void handle() {
    if (request_.method() != http::verb::get) return answer({.status = 405, .body = "only GET\n"});
    handler_(simplified(request_), [weak = weak_from_this()](WebAnswer given) {
      const auto self = weak.lock();
      if (self && self->socket_.is_open()) self->answer(std::move(given));
    });
  }

  void answer(WebAnswer given) {
    response_.result(given.status);
    response_.keep_alive(false);
    response_.set(http::field::content_type, given.type);
    response_.set(http::field::cache_control, "no-store");
    response_.set("Content-Security-Policy", kNothingFromElsewhere);
    response_.set("X-Content-Type-Options", "nosniff");
    response_.body() = std::move(given.body);
    response_.prepare_payload();
    http::async_write(socket_, response_, [self = shared_from_this()](error_code, size_t) {
      if (self->socket_.is_open()) finish(self->on_end_);
    });
  }

  tcp::socket socket_;
  const WebHandler& handler_;
  std::function<void()> on_end_;
  boost::beast::flat_buffer buffer_{kMaxHttpRequestBytes};
  http::request<http::empty_body> request_;
  http::response<http::string_body> response_;
  Pending deadline_;
};

class HttpServer : public Operation {
 public:
  HttpServer(Clock& clock, tcp::acceptor acceptor, WebHandler handler)
      : clock_(clock), acceptor_(std::move(acceptor)), handler_(std::move(handler)) {
    accept();
  }
  ~HttpServer() override {
    for (const auto& [number, connection] : connections_) connection->close();
  }

 private:
  void accept() {
    acceptor_.async_accept(
        [this, alive = std::weak_ptr(alive_)](error_code error, tcp::socket socket) {
          if (alive.expired()) return;
          if (!error) admit(std::move(socket));
          retry_ = clock_.after(error ? kHttpAcceptRetryDelay : 0s, [this] { accept(); });
        });
  }

  // At the limit, the oldest connection is closed, so that idle callers cannot keep out a health
  // check.
  void admit(tcp::socket socket) {
    if (connections_.size() == kMaxHttpConnections) end(connections_.begin()->first);
    const uint64_t number = ++last_number_;
    connections_[number] =
        std::make_shared<HttpConnection>(std::move(socket), handler_, [=, this] { end(number); });
    connections_[number]->start(clock_);
  }

  void end(uint64_t number) { connections_.extract(number).mapped()->close(); }

  Clock& clock_;
  tcp::acceptor acceptor_;
  WebHandler handler_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  std::map<uint64_t, std::shared_ptr<HttpConnection>> connections_;
  uint64_t last_number_ = 0;
  Pending retry_;
};

}  // namespace

Result<Pending> serve_http(EventLoop& loop, const Address& address, WebHandler handler) {
  const auto parsed = parse_address(address);
  if (!parsed) return parsed.error();
  try {
    const auto found = tcp::resolver(loop.io()).resolve(parsed->host, std::to_string(parsed->port));
    return Pending(std::make_unique<HttpServer>(loop.runtime().clock,
                                                tcp::acceptor(loop.io(), found.begin()->endpoint()),
                                                std::move(handler)));
  } catch (const boost::system::system_error& error) {
    return Error{ErrorCode::kUnavailable,
                 fmt::format("cannot listen at {}: {}", address, error.code().message())};
  }
}

}  // namespace shardkeep

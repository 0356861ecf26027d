#include "etcd/http_client.h"

#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <list>
#include <optional>

#include "trust/tls.h"

namespace shardkeep {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;

constexpr uint64_t kMaxBodyBytes = 128 * kMiB;
// The loser of a race is given this long to finish, so that its connection stays warm.
constexpr Duration kDrainTime = 2s;

}  // namespace

class HttpClient::Pool : public std::enable_shared_from_this<Pool> {
 public:
  Pool(asio::io_context& io, std::string host, std::string port, Tls* tls)
      : io(io), host(std::move(host)), port(std::move(port)), tls(tls) {}

  void dispatch();
  void on_idle(const std::shared_ptr<Connection>& connection);
  void on_closed(const std::shared_ptr<Connection>& connection);
  void close();

  asio::io_context& io;
  const std::string host;
  const std::string port;
  Tls* const tls;
  std::list<Exchange*> waiting;  // Bounded by the callers, whose Pendings these are.

 private:
  std::vector<std::shared_ptr<Connection>> all_;
  std::vector<std::shared_ptr<Connection>> idle_;
  bool closed_ = false;
};

class HttpClient::Exchange : public Operation {
 public:
  ~Exchange() override;

  std::shared_ptr<Pool> pool;
  std::optional<std::list<Exchange*>::iterator> place_in_queue;
  std::weak_ptr<Connection> connection;
  http::request<http::string_body> request;
  Callback<HttpResponse> done;
};

// Handlers share in the connection, so it lasts until the last of them has run.
class HttpClient::Connection : public std::enable_shared_from_this<Connection> {
 public:
  explicit Connection(std::shared_ptr<Pool> pool)
      : pool_(std::move(pool)), resolver_(pool_->io), socket_(pool_->io), drain_(pool_->io) {}

  void start(Exchange& exchange) {
    exchange_ = &exchange;
    exchange.connection = weak_from_this();
    request_ = std::move(exchange.request);
    socket_.is_open() ? send() : resolve();
  }

  void abandon() {
    exchange_ = nullptr;
    drain_.expires_after(kDrainTime);
    drain_.async_wait([self = shared_from_this(), served = served_](error_code error) {
      if (error || self->served_ != served) return;
      self->close();
      self->pool_->dispatch();
    });
  }

  // Whether the server has hung up, or spoken out of turn, while the connection was idle.
  bool is_stale() {
    char byte = 0;
    error_code error;
    socket_.receive(asio::buffer(&byte, 1), tcp::socket::message_peek, error);
    return error != asio::error::would_block;
  }

  void close() {
    if (std::exchange(closed_, true)) return;
    error_code ignored;
    socket_.close(ignored);
    resolver_.cancel();
    drain_.cancel();
    pool_->on_closed(shared_from_this());
  }

 private:
  // A handler that goes on with `next` unless the step failed.
  template <typename Next>
  auto then(Next next) {
    return [self = shared_from_this(), next](error_code error, const auto& result) {
      if (self->closed_) return;
      error ? self->end(Error{ErrorCode::kUnavailable, error.message()}, false) : next(result);
    };
  }

  void resolve() {
    // The resolver starts a thread, which a numeric address can do without.
    error_code not_numeric;
    const auto found =
        resolver_.resolve(pool_->host, pool_->port, tcp::resolver::numeric_host, not_numeric);
    if (!not_numeric) return connect(found);
    resolver_.async_resolve(pool_->host, pool_->port, then([this](const auto& r) { connect(r); }));
  }

  void connect(const tcp::resolver::results_type& endpoints) {
    asio::async_connect(socket_, endpoints, then([this](const auto& /*endpoint*/) {
                          error_code ignored;
                          socket_.set_option(tcp::no_delay(true), ignored);
                          socket_.non_blocking(true, ignored);
                          pool_->tls == nullptr ? send() : shake_hands();
                        }));
  }

  void shake_hands() {
    secured_.emplace(socket_, pool_->tls->start_calling(pool_->host).release());
    secured_->async_handshake(asio::ssl::stream_base::client,
                              [next = then([this](bool /*shaken*/) { send(); })](error_code error) {
                                next(error, true);
                              });
  }

  void send() {
    const auto sent = then([this](size_t /*bytes*/) { receive(); });
    secured_ ? http::async_write(*secured_, request_, sent)
             : http::async_write(socket_, request_, sent);
  }

  void receive() {
    parser_.emplace().body_limit(kMaxBodyBytes);
    buffer_.reserve(16 * kKiB);  // Beast reads no more at a time than the buffer has room for.
    const auto received = then([this](size_t /*bytes*/) {
      auto response = parser_->release();
      end(HttpResponse{response.result_int(), std::move(response.body())}, response.keep_alive());
    });
    secured_ ? http::async_read(*secured_, buffer_, *parser_, received)
             : http::async_read(socket_, buffer_, *parser_, received);
  }

  void end(Result<HttpResponse> response, bool reusable) {
    ++served_;
    drain_.cancel();
    Exchange* exchange = std::exchange(exchange_, nullptr);
    if (exchange != nullptr) exchange->connection.reset();
    reusable ? pool_->on_idle(shared_from_this()) : close();
    pool_->dispatch();
    if (exchange != nullptr) finish(exchange->done, std::move(response));
  }

  std::shared_ptr<Pool> pool_;
  tcp::resolver resolver_;
  tcp::socket socket_;
  std::optional<asio::ssl::stream<tcp::socket&>> secured_;
  asio::steady_timer drain_;
  boost::beast::flat_buffer buffer_;
  http::request<http::string_body> request_;
  std::optional<http::response_parser<http::string_body>> parser_;
  Exchange* exchange_ = nullptr;
  uint64_t served_ = 0;
  bool closed_ = false;
};

HttpClient::Exchange::~Exchange() {
  if (place_in_queue) pool->waiting.erase(*place_in_queue);
  if (const auto busy = connection.lock()) busy->abandon();
}

void HttpClient::Pool::dispatch() {
  while (!closed_ && !waiting.empty()) {
    if (idle_.empty() && all_.size() >= kMaxConnections) return;
    std::shared_ptr<Connection> connection;
    if (idle_.empty()) {
      connection = all_.emplace_back(std::make_shared<Connection>(shared_from_this()));
    } else {
      connection = idle_.back();
      idle_.pop_back();
      if (connection->is_stale()) {
        connection->close();
        continue;
      }
    }
    Exchange& exchange = *waiting.front();
    waiting.pop_front();
    exchange.place_in_queue.reset();
    connection->start(exchange);
  }
}

void HttpClient::Pool::on_idle(const std::shared_ptr<Connection>& connection) {
  if (waiting.empty() && idle_.size() >= kMaxIdleConnections) return connection->close();
  idle_.push_back(connection);
}

void HttpClient::Pool::on_closed(const std::shared_ptr<Connection>& connection) {
  std::erase(all_, connection);
}

void HttpClient::Pool::close() {
  closed_ = true;
  idle_.clear();
  for (const auto& connection : std::exchange(all_, {})) connection->close();
}

HttpClient::HttpClient(asio::io_context& io, std::string host, std::string port, Tls* tls)
    : pool_(std::make_shared<Pool>(io, std::move(host), std::move(port), tls)) {}

HttpClient::~HttpClient() { pool_->close(); }

Pending HttpClient::post(std::string_view target, std::string body, Callback<HttpResponse> done) {
  auto exchange = std::make_unique<Exchange>();
  exchange->pool = pool_;
  exchange->done = std::move(done);
  exchange->request = {http::verb::post, target, 11, std::move(body)};
  const bool is_ipv6 = pool_->host.find(':') != std::string::npos;
  exchange->request.set(http::field::host,
                        (is_ipv6 ? "[" + pool_->host + "]" : pool_->host) + ":" + pool_->port);
  exchange->request.set(http::field::content_type, "application/json");
  exchange->request.prepare_payload();
  exchange->place_in_queue = pool_->waiting.insert(pool_->waiting.end(), exchange.get());
  pool_->dispatch();
  return exchange;
}

}  // namespace shardkeep

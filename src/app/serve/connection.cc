#include "app/serve/connection.h"

#include <fmt/format.h>

#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/basic_stream.hpp>
#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "app/serve/fiber_context.h"
#include "app/serve/limits.h"
#include "io/monitor/json_text.h"

namespace shardkeep::serve {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using boost::system::system_error;

// A socket with a deadline, and with TLS if it has been given a context.
class CallerStream {
 public:
  using Timed = boost::beast::basic_stream<asio::generic::stream_protocol>;
  using executor_type = Timed::executor_type;

  CallerStream(Socket socket, asio::ssl::context* tls) : timed(std::move(socket)) {
    if (tls != nullptr) secure.emplace(timed, *tls);
  }

  executor_type get_executor() { return timed.get_executor(); }

  template <typename Buffers, typename Token>
  auto async_read_some(const Buffers& buffers, Token&& token) {
    if (secure) return secure->async_read_some(buffers, std::forward<Token>(token));
    return timed.async_read_some(buffers, std::forward<Token>(token));
  }

  template <typename Buffers, typename Token>
  auto async_write_some(const Buffers& buffers, Token&& token) {
    if (secure) return secure->async_write_some(buffers, std::forward<Token>(token));
    return timed.async_write_some(buffers, std::forward<Token>(token));
  }

  Timed timed;
  std::optional<asio::ssl::stream<Timed&>> secure;
};

// Asio's own condition would write 64 KiB at a time.
size_t all_at_once(const boost::system::error_code& error, size_t /*sent*/) {
  return error ? 0 : SIZE_MAX;
}

bool is_malformed(const boost::system::error_code& error) {
  return error.category() == make_error_code(http::error::bad_target).category() &&
         error != http::error::end_of_stream && error != http::error::partial_message;
}

class BeastExchange : public HttpExchange {
 public:
  BeastExchange(Fiber& fiber, CallerStream& stream, boost::beast::flat_buffer& buffer, bool is_last)
      : fiber_(fiber), stream_(stream), buffer_(buffer), is_last_(is_last) {
    parser_.header_limit(kMaxRequestHeadBytes);
    parser_.body_limit(UINT64_MAX);  // The routes have their own limits.
    head_.set(http::field::cache_control, "no-store");
    head_.set("X-Content-Type-Options", "nosniff");
  }

  // Returns whether the connection can take another request.
  bool run(const Handler& handler) {
    std::optional<Refusal> refusal;
    try {
      http::async_read_header(stream_, buffer_, parser_, fiber_.context.yield);
      if (parser_.get().version() != 11) throw invalid("only HTTP/1.1 is spoken", 505);
      handler(*this);
    } catch (const Refusal& thrown) {
      refusal = thrown;
    } catch (const system_error& error) {
      if (!is_malformed(error.code())) throw;
      refusal = invalid("this is no HTTP request: " + error.code().message(),
                        error.code() == http::error::header_limit ? 431 : 400);
    }
    if (is_streaming_) {
      if (refusal) return false;
      buffers_.push_back(asio::buffer(kLastChunk));
      flush();
    } else if (refusal) {
      if (refusal->error.overloaded) head_.set(http::field::retry_after, "1");
      const std::string text = json_text(refusal->json()) + "\n";
      answer(refusal->status, "application/json", std::as_bytes(std::span(text)));
    }
    return head_.keep_alive();
  }

  Fiber& fiber() override { return fiber_; }
  std::string_view method() const override { return parser_.get().method_string(); }
  std::string_view target() const override { return parser_.get().target(); }

  std::optional<std::string_view> header(std::string_view name) const override {
    const size_t count = parser_.get().count(name);
    if (count > 1) throw invalid(fmt::format("the header {} is given twice", name));
    return count == 0 ? std::nullopt : std::optional<std::string_view>(parser_.get()[name]);
  }

  bool is_body_read() const override { return parser_.is_done(); }

  std::optional<uint64_t> body_left() const override {
    if (parser_.is_done()) return 0;
    const auto left = parser_.content_length_remaining();
    return left ? std::optional(*left) : std::nullopt;
  }

  size_t read_body(std::span<std::byte> into) override {
    if (!std::exchange(has_asked_for_body_, true) && !parser_.is_done() &&
        boost::beast::iequals(parser_.get()[http::field::expect], "100-continue")) {
      buffers_.push_back(asio::buffer(kContinue));
      flush();
    }
    // Beast reads no more at a time than this has room for.
    buffer_.reserve(std::min(into.size() + kMaxFrameLineBytes, 64 * kKiB));
    size_t filled = 0;
    while (filled < into.size() && !parser_.is_done()) {
      auto& body = parser_.get().body();
      const size_t wanted = std::min(into.size() - filled, kPieceBytes);
      body.data = into.data() + filled;
      body.size = wanted;
      stream_.timed.expires_after(kBodyPieceTime);
      boost::system::error_code error;
      http::async_read(stream_, buffer_, parser_, fiber_.context.yield[error]);
      if (error && error != http::error::need_buffer) throw system_error(error);
      filled += wanted - body.size;
    }
    return filled;
  }

  void set_header(std::string_view name, std::string_view value) override {
    head_.set(name, value);
  }

  void answer(unsigned status, std::string_view type, Piece body) override {
    head_.content_length(body.size());
    queue_head(status, type);
    if (parser_.get().method() != http::verb::head) buffers_.emplace_back(body.data(), body.size());
    flush();
  }

  void send(std::string_view type, std::span<const Piece> pieces) override {
    if (!std::exchange(is_streaming_, true)) {
      head_.chunked(true);
      queue_head(200, type);
    }
    size_t bytes = 0;
    for (const Piece piece : pieces) bytes += piece.size();
    const http::chunk_header size_line(bytes);
    if (bytes > 0) {  // An empty chunk would end the answer.
      buffers_.insert(buffers_.end(), size_line.begin(), size_line.end());
      for (const Piece piece : pieces) buffers_.emplace_back(piece.data(), piece.size());
      buffers_.push_back(asio::buffer(kLineEnd));
    }
    flush();
  }

 private:
  static constexpr std::string_view kLineEnd = "\r\n";
  static constexpr std::string_view kLastChunk = "0\r\n\r\n";
  static constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";

  void queue_head(unsigned status, std::string_view type) {
    head_.result(status);
    head_.set(http::field::content_type, type);
    head_.keep_alive(!is_last_ && parser_.is_done() && parser_.get().version() == 11 &&
                     parser_.keep_alive());
    const http::fields::writer writer(head_, head_.version(), status);
    head_text_ = boost::beast::buffers_to_string(writer.get());
    buffers_.push_back(asio::buffer(head_text_));
  }

  void flush() {
    stream_.timed.expires_after(kBodyPieceTime * (1 + asio::buffer_size(buffers_) / kPieceBytes));
    const std::span<const asio::const_buffer> all(buffers_);
    asio::async_write(stream_, all, all_at_once, fiber_.context.yield);
    buffers_.clear();
  }

  Fiber& fiber_;
  CallerStream& stream_;
  boost::beast::flat_buffer& buffer_;
  const bool is_last_;
  http::request_parser<http::buffer_body> parser_;
  bool has_asked_for_body_ = false;
  http::response<http::empty_body> head_;
  std::string head_text_;
  std::vector<asio::const_buffer> buffers_;  // What `flush` is to send.
  bool is_streaming_ = false;
};

// Ends the answers, and throws away what the caller still sends, until it closes too.
void linger(Fiber& fiber, CallerStream::Timed& timed, boost::beast::flat_buffer& buffer) {
  timed.socket().shutdown(Socket::shutdown_send);
  timed.expires_after(kLingerTime);
  buffer.clear();
  for (;;) timed.async_read_some(buffer.prepare(kMaxRequestHeadBytes), fiber.context.yield);
}

}  // namespace

void converse(Fiber& fiber, Socket socket, asio::ssl::context* tls, const Handler& handler,
              bool is_brief) {
  CallerStream stream(std::move(socket), tls);
  boost::beast::flat_buffer buffer(64 * kKiB + kMaxRequestHeadBytes);
  try {
    stream.timed.expires_after(is_brief ? kLingerTime : kBodyPieceTime);
    if (stream.secure) {
      stream.secure->async_handshake(asio::ssl::stream_base::server, fiber.context.yield);
    }
    for (bool goes_on = true; goes_on;) {
      BeastExchange exchange(fiber, stream, buffer, is_brief);
      if (!is_brief) stream.timed.expires_after(kIdleConnectionTime);
      goes_on = exchange.run(handler);
      if (buffer.capacity() > kMaxRequestHeadBytes) buffer.shrink_to_fit();
    }
    linger(fiber, stream.timed, buffer);
  } catch (const system_error&) {  // The caller has gone or is too slow, so nobody can be told.
    return;
  }
}

}  // namespace shardkeep::serve

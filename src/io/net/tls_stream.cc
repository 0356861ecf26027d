#include "io/net/tls_stream.h"

#include <boost/asio/post.hpp>
#include <mutex>

#include "io/net/limits.h"

namespace shardkeep::net {
namespace {

constexpr size_t kRecordBytes = 16 * kKiB;
constexpr size_t kCipherReadAheadBytes = 64 * kKiB;

// OpenSSL writes into `sealed_`, which holds at most one batch, so its writes never block. A write
// that blocked would have to be repeated with the same bytes, which a cancelled call takes back.
class TlsStream final : public ByteStream {
 public:
  TlsStream(boost::asio::io_context& io, std::unique_ptr<ByteStream> inner, TlsSession session)
      : io_(io), inner_(std::move(inner)), session_(std::move(session)) {
    const OpenSslUse use;
    if (!use) return;
    BIO* bio = BIO_new(bio_method());
    BIO_set_data(bio, this);
    SSL_set_bio(session_.get(), bio, bio);
    SSL_set_read_ahead(session_.get(), 1);
    SSL_set_default_read_buffer_len(session_.get(), kCipherReadAheadBytes);
  }

  Transfer read(std::span<iovec> into) override {
    const OpenSslUse use;
    if (!use) return {.error = ESHUTDOWN};
    const std::lock_guard lock(mutex_);
    size_t bytes = 0;
    starved_ = false;
    for (const iovec& piece : into) bytes += fill(piece);
    flush();
    return {.bytes = bytes, .error = bytes == 0 ? error_ : 0};
  }

  Transfer write(std::span<iovec> from) override {
    const OpenSslUse use;
    if (!use) return {.error = ESHUTDOWN};
    const std::lock_guard lock(mutex_);
    size_t bytes = 0;
    if (!takes_bytes()) return {.error = error_};
    std::string record;  // Small pieces share a record.
    for (const iovec& piece : from) {
      std::string_view rest(static_cast<const char*>(piece.iov_base), piece.iov_len);
      while (!rest.empty() && takes_bytes()) {
        const std::string_view part = rest.substr(0, kRecordBytes - record.size());
        rest.remove_prefix(part.size());
        bytes += part.size();
        if (part.size() == kRecordBytes) {
          seal(part);
        } else if (record.append(part).size() == kRecordBytes) {
          seal(std::exchange(record, {}));
        }
      }
    }
    seal(record);
    flush();
    return {.bytes = bytes, .error = error_};
  }

  void when_readable(std::function<void()> ready) override {
    if (starved_) return inner_->when_readable(std::move(ready));
    boost::asio::post(io_, std::move(ready));
  }

  void when_writable(std::function<void()> ready) override {
    on_writable_ = std::move(ready);
    flush();
  }

  std::optional<std::chrono::system_clock::time_point> last_arrival() const override {
    return inner_->last_arrival();
  }
  void set_dscp(uint8_t mark) override { inner_->set_dscp(mark); }

  bool peer_is_node() const override { return handshake_done_ && has_authenticated_peer(session_); }

  std::string describe(int error) const override {
    return complaint_.empty() ? inner_->describe(error) : "TLS: " + complaint_;
  }

 private:
  bool takes_bytes() const { return handshake_done_ && !blocked_ && error_ == 0; }

  size_t fill(const iovec& piece) {
    size_t filled = 0;
    while (filled < piece.iov_len && !starved_ && error_ == 0) {
      size_t bytes = 0;
      ERR_clear_error();
      if (SSL_read_ex(session_.get(), static_cast<char*>(piece.iov_base) + filled,
                      piece.iov_len - filled, &bytes) != 1) {
        note_failure();
      }
      filled += bytes;
      handshake_done_ = handshake_done_ || SSL_is_init_finished(session_.get()) == 1;
    }
    return filled;
  }

  void seal(std::string_view record) {
    if (record.empty() || error_ != 0) return;
    size_t bytes = 0;
    ERR_clear_error();
    if (SSL_write_ex(session_.get(), record.data(), record.size(), &bytes) != 1) return give_up();
    if (sealed_.size() >= kBatchBytes) flush();
  }

  void note_failure() {
    starved_ = SSL_get_error(session_.get(), 0) == SSL_ERROR_WANT_READ;
    if (!starved_) give_up();
  }

  void give_up() {
    const long verdict = SSL_get_verify_result(session_.get());
    if (error_ == 0) {
      complaint_ =
          verdict == X509_V_OK ? take_openssl_error() : X509_verify_cert_error_string(verdict);
      error_ = EPROTO;
    }
    ERR_clear_error();
  }

  // Keeps sending until `sealed_` is empty, and then wakes the writer.
  void flush() {
    if (!blocked_ && !sealed_.empty()) send_sealed();
    if (on_writable_ && (takes_bytes() || error_ != 0)) {
      inner_->when_writable(std::exchange(on_writable_, nullptr));
    }
  }

  void send_sealed() {
    iovec all{sealed_.data(), sealed_.size()};
    const Transfer sent = inner_->write({&all, 1});
    if (error_ == 0) error_ = sent.error;
    sealed_.erase(0, sent.bytes);
    if (sealed_.empty() || error_ != 0) return std::string().swap(sealed_);
    blocked_ = true;
    inner_->when_writable([this, alive = std::weak_ptr(alive_)] {
      if (alive.expired()) return;
      const std::lock_guard lock(mutex_);
      blocked_ = false;
      flush();
    });
  }

  static TlsStream& owner_of(BIO* bio) { return *static_cast<TlsStream*>(BIO_get_data(bio)); }

  static int on_bio_read(BIO* bio, char* into, size_t size, size_t* bytes) {
    TlsStream& self = owner_of(bio);
    iovec room{into, size};
    const Transfer transfer = self.inner_->read({&room, 1});
    *bytes = transfer.bytes;
    self.error_ = transfer.error;
    BIO_clear_retry_flags(bio);
    if (transfer.bytes == 0 && transfer.error == 0) BIO_set_retry_read(bio);
    return transfer.bytes > 0 ? 1 : 0;
  }

  static int on_bio_write(BIO* bio, const char* from, size_t size, size_t* bytes) {
    std::string& sealed = owner_of(bio).sealed_;
    if (size >= kRecordBytes) sealed.reserve(kBatchBytes + 2 * kRecordBytes);
    sealed.append(from, size);
    *bytes = size;
    return 1;
  }

  static const BIO_METHOD* bio_method() {
    static const BIO_METHOD* const method = [] {
      BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "ByteStream");
      BIO_meth_set_read_ex(made, on_bio_read);
      BIO_meth_set_write_ex(made, on_bio_write);
      BIO_meth_set_ctrl(made,
                        [](BIO*, int order, long, void*) { return long{order == BIO_CTRL_FLUSH}; });
      return made;
    }();
    return method;
  }

  boost::asio::io_context& io_;
  // The loop may go on sending `sealed_` while another thread is in `read` or `write`.
  std::mutex mutex_;
  std::unique_ptr<ByteStream> inner_;
  TlsSession session_;
  std::string sealed_;
  std::function<void()> on_writable_;
  bool handshake_done_ = false;
  bool starved_ = false;  // OpenSSL needs more bytes from the socket before it can return any.
  bool blocked_ = false;  // The socket has not taken all of `sealed_`.
  int error_ = 0;
  std::string complaint_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace

std::unique_ptr<ByteStream> make_tls_stream(boost::asio::io_context& io,
                                            std::unique_ptr<ByteStream> inner, TlsSession session) {
  return std::make_unique<TlsStream>(io, std::move(inner), std::move(session));
}

}  // namespace shardkeep::net

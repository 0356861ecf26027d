#include "io/crypto/openssl_handshake.h"

#include <algorithm>
#include <utility>

namespace shardkeep {

OpenSslHandshake::OpenSslHandshake(Tls& tls, TlsSide side, std::vector<std::byte>& output)
    : output_(output),
      session_(side == TlsSide::kCaller ? tls.start_calling(kNodeName) : tls.start_serving()) {
  BIO* bio = BIO_new(bio_method());
  BIO_set_data(bio, this);
  SSL_set_bio(session_.get(), bio, bio);
  take_secrets(session_.get(), secrets_);
  if (side == TlsSide::kCaller) Keyring::offer_a_key(session_.get(), ticket_);
}

// OpenSSL does not read ahead unless it is told to, so it leaves the records that follow.
Handshake::Progress OpenSslHandshake::advance(ByteSpan& input) {
  SSL* session = session_.get();
  ERR_clear_error();
  input_ = input;
  const int ended = SSL_do_handshake(session);
  input = std::exchange(input_, {});
  if (ended != 1) {
    if (SSL_get_error(session, ended) == SSL_ERROR_WANT_READ) return std::optional<Outcome>();
    const long verdict = SSL_get_verify_result(session);
    Error error{ErrorCode::kUnavailable, verdict == X509_V_OK
                                             ? take_openssl_error()
                                             : X509_verify_cert_error_string(verdict)};
    ERR_clear_error();
    return error;
  }
  if (ticket_) Keyring::keep_the_ticket(session, *ticket_);
  const SSL_CIPHER* suite = SSL_get_current_cipher(session);
  const bool serves = SSL_is_server(session) == 1;
  const bool is_short = SSL_session_reused(session) == 1;
  const auto& [of_caller, of_server] = secrets_;
  return std::optional(Outcome{
      .sealer = {suite, serves ? of_server : of_caller, Aead::Direction::kSeal},
      .opener = {suite, serves ? of_caller : of_server, Aead::Direction::kOpen},
      .peer_is_authenticated = is_short ? !serves || Keyring::has_used_the_nodes_key(session)
                                        : SSL_get0_peer_certificate(session) != nullptr,
      .was_abbreviated = is_short});
}

const BIO_METHOD* OpenSslHandshake::bio_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "OpenSslHandshake");
    BIO_meth_set_read_ex(made, [](BIO* bio, char* into, size_t size, size_t* bytes) {
      ByteSpan& input = static_cast<OpenSslHandshake*>(BIO_get_data(bio))->input_;
      *bytes = std::min(size, input.size());
      std::ranges::copy(input.first(*bytes), reinterpret_cast<std::byte*>(into));
      input = input.subspan(*bytes);
      BIO_clear_retry_flags(bio);
      if (*bytes == 0) BIO_set_retry_read(bio);
      return *bytes > 0 ? 1 : 0;
    });
    BIO_meth_set_write_ex(made, [](BIO* bio, const char* from, size_t size, size_t* bytes) {
      auto& output = static_cast<OpenSslHandshake*>(BIO_get_data(bio))->output_;
      const ByteView added = std::as_bytes(std::span(from, size));
      output.insert(output.end(), added.begin(), added.end());
      *bytes = size;
      return 1;
    });
    BIO_meth_set_ctrl(made,
                      [](BIO*, int order, long, void*) { return long{order == BIO_CTRL_FLUSH}; });
    return made;
  }();
  return method;
}

}  // namespace shardkeep

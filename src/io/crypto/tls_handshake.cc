#include "io/crypto/tls_handshake.h"

#include <algorithm>

#include "io/crypto/shared_key.h"

namespace shardkeep {
namespace {

uint64_t records_in(ByteView sealed) {
  uint64_t records = 0;
  for (; sealed.size() >= kRecordHeaderBytes; ++records) {
    sealed =
        sealed.subspan(record_size(sealed.first<kRecordHeaderBytes>()).value_or(sealed.size()));
  }
  return records;
}

}  // namespace

TlsHandshake::TlsHandshake(TlsSession session, std::vector<std::byte>& output)
    : session_(std::move(session)), output_(output) {
  BIO* bio = BIO_new(bio_method());
  BIO_set_data(bio, this);
  SSL_set_bio(session_.get(), bio, bio);
  take_secrets(session_.get(), secrets_);
}

// OpenSSL does not read ahead unless it is told to, so it leaves the records that follow.
Result<std::optional<TlsHandshake::Outcome>> TlsHandshake::advance(ByteSpan& input) {
  SSL* session = session_.get();
  ERR_clear_error();
  input_ = input;
  const int outcome = SSL_do_handshake(session);
  input = std::exchange(input_, {});
  if (outcome != 1) {
    if (SSL_get_error(session, outcome) == SSL_ERROR_WANT_READ) return std::optional<Outcome>();
    const long verdict = SSL_get_verify_result(session);
    Error error{ErrorCode::kUnavailable, verdict == X509_V_OK
                                             ? take_openssl_error()
                                             : X509_verify_cert_error_string(verdict)};
    ERR_clear_error();
    return error;
  }

  const bool serves = SSL_is_server(session) == 1;
  const size_t sent_bytes = output_.size();
  if (serves && issue_a_ticket(session) && SSL_do_handshake(session) != 1) {
    return Error{ErrorCode::kUnavailable, take_openssl_error()};
  }
  const uint64_t sealed_records = records_in(ByteView(output_).subspan(sent_bytes));
  const SSL_CIPHER* suite = SSL_get_current_cipher(session);
  const auto& [of_caller, of_server] = secrets_;
  return std::optional(Outcome{
      .sealer = {suite, serves ? of_server : of_caller, Aead::Direction::kSeal, sealed_records},
      .opener = {suite, serves ? of_caller : of_server, Aead::Direction::kOpen},
      .peer_is_authenticated = has_authenticated_peer(session_),
      .was_abbreviated = SSL_session_reused(session) == 1});
}

bool TlsHandshake::may_bring_ticket() const {
  return SSL_is_server(session_.get()) == 0 && SSL_session_reused(session_.get()) == 0;
}

// Whatever else the record holds is of no concern here, and nothing that OpenSSL answers may be
// sent, because the numbering of the records has been handed over.
void TlsHandshake::read_ticket(ByteSpan record) {
  const size_t sent_bytes = output_.size();
  input_ = record;
  char ignored = 0;
  SSL_peek(session_.get(), &ignored, 1);
  input_ = {};
  output_.resize(sent_bytes);
  keep_the_ticket(session_.get());
  ERR_clear_error();
}

const BIO_METHOD* TlsHandshake::bio_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "TlsHandshake");
    BIO_meth_set_read_ex(made, [](BIO* bio, char* into, size_t size, size_t* bytes) {
      ByteSpan& input = static_cast<TlsHandshake*>(BIO_get_data(bio))->input_;
      *bytes = std::min(size, input.size());
      std::ranges::copy(input.first(*bytes), reinterpret_cast<std::byte*>(into));
      input = input.subspan(*bytes);
      BIO_clear_retry_flags(bio);
      if (*bytes == 0) BIO_set_retry_read(bio);
      return *bytes > 0 ? 1 : 0;
    });
    BIO_meth_set_write_ex(made, [](BIO* bio, const char* from, size_t size, size_t* bytes) {
      auto& output = static_cast<TlsHandshake*>(BIO_get_data(bio))->output_;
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

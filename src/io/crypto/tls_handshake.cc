#include "io/crypto/tls_handshake.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <utility>

namespace shardkeep {

TlsHandshake::TlsHandshake(Tls& tls, TlsSide side, std::vector<std::byte>& output)
    : tls_(tls), side_(side), output_(output) {
  const std::shared_ptr<Keyring> keys = tls.keys();
  const auto offered = side == TlsSide::kCaller ? keys->key_to_offer() : std::nullopt;
  if (offered || side == TlsSide::kServer) {
    short_.emplace(keys, offered, output);
  } else {
    begin_full();
  }
}

Result<std::optional<TlsHandshake::Outcome>> TlsHandshake::advance(ByteSpan& input) {
  using Progress = ShortHandshake::Progress;
  while (short_) {
    if (!gather_record(input)) return std::optional<Outcome>();
    std::vector<std::byte> whole = std::exchange(record_, {});
    ByteSpan record = whole;
    switch (short_->take(record)) {
      case Progress::kNeedsMore:
        break;
      case Progress::kDone:
        return outcome(short_->suite(), short_->secrets(), short_->peer_is_node());
      case Progress::kFailed:
        ERR_clear_error();
        return Error{ErrorCode::kUnavailable, "the peer sent a wrong message in the handshake"};
      case Progress::kDeclined:
        begin_full();
        break;
      case Progress::kNotShort:
        begin_full();
        if (auto begun = advance_full(record); !begun) return begun;
    }
  }
  return advance_full(input);
}

// Returns whether the record is whole. Of one that no short handshake has, the header will do.
bool TlsHandshake::gather_record(ByteSpan& input) {
  const auto fill_to = [&](size_t bytes) {
    const size_t missing = bytes - std::min(bytes, record_.size());
    const ByteSpan taken = input.first(std::min(missing, input.size()));
    record_.insert(record_.end(), taken.begin(), taken.end());
    input = input.subspan(taken.size());
    return record_.size() >= bytes;
  };
  if (!fill_to(kRecordHeaderBytes)) return false;
  const size_t bytes = kRecordHeaderBytes + boost::endian::load_big_u16(octets_of(record_) + 3);
  const bool is_foreign = boost::endian::load_big_u16(octets_of(record_) + 1) != TLS1_2_VERSION ||
                          bytes > ShortHandshake::kMaxRecordBytes;
  return is_foreign || fill_to(bytes);
}

void TlsHandshake::begin_full() {
  short_.reset();
  session_ = side_ == TlsSide::kCaller ? tls_.start_calling(kNodeName) : tls_.start_serving();
  BIO* bio = BIO_new(bio_method());
  BIO_set_data(bio, this);
  SSL_set_bio(session_.get(), bio, bio);
  take_secrets(session_.get(), secrets_);
  Keyring::ask_for_a_ticket(session_.get(), ticket_);
}

// OpenSSL does not read ahead unless it is told to, so it leaves the records that follow.
Result<std::optional<TlsHandshake::Outcome>> TlsHandshake::advance_full(ByteSpan& input) {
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
  return outcome(SSL_get_current_cipher(session), secrets_,
                 SSL_get0_peer_certificate(session) != nullptr);
}

std::optional<TlsHandshake::Outcome> TlsHandshake::outcome(const SSL_CIPHER* suite,
                                                           const TrafficSecrets& secrets,
                                                           bool peer_is_authenticated) const {
  const bool serves = side_ == TlsSide::kServer;
  const auto& [of_caller, of_server] = secrets;
  return Outcome{.sealer = {suite, serves ? of_server : of_caller, Aead::Direction::kSeal},
                 .opener = {suite, serves ? of_caller : of_server, Aead::Direction::kOpen},
                 .peer_is_authenticated = peer_is_authenticated,
                 .was_abbreviated = short_.has_value()};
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

// Makes what only a hostile server, or a careless authority, would make.
#pragma once

#include <openssl/pem.h>

#include <filesystem>

#include "base/check.h"
#include "io/crypto/lean_messages.h"
#include "io/crypto/tls.h"

namespace shardkeep {

using Certificate = Owned<X509, X509_free>;
using PrivateKey = Owned<EVP_PKEY, EVP_PKEY_free>;

inline size_t place_of(ByteView part, ByteView all) {
  return std::search(all.begin(), all.end(), part.begin(), part.end()) - all.begin();
}

inline PrivateKey read_key(const std::filesystem::path& file) {
  const Owned<BIO, BIO_free> text(BIO_new_file(file.c_str(), "r"));
  return PrivateKey(PEM_read_bio_PrivateKey(text.get(), {}, {}, {}));
}

inline ByteString read_der(const std::filesystem::path& file) {
  const Owned<BIO, BIO_free> text(BIO_new_file(file.c_str(), "r"));
  const Certificate certificate(PEM_read_bio_X509(text.get(), {}, {}, {}));
  ByteString der(i2d_X509(certificate.get(), nullptr));
  unsigned char* end = octets_of(der);
  i2d_X509(certificate.get(), &end);
  return der;
}

inline std::string pem_of(ByteView der) {
  const Owned<BIO, BIO_free> text(BIO_new(BIO_s_mem()));
  PEM_write_bio(text.get(), PEM_STRING_X509, "", octets_of(der), static_cast<long>(der.size()));
  char* letters = nullptr;
  const long size = BIO_get_mem_data(text.get(), &letters);
  return {letters, static_cast<size_t>(size)};
}

inline ByteString signature_of(ByteView text, const PrivateKey& key) {
  const Owned<EVP_MD_CTX, EVP_MD_CTX_free> signer(EVP_MD_CTX_new());
  ByteString signature(EVP_PKEY_get_size(key.get()));
  size_t bytes = signature.size();
  check(EVP_DigestSignInit(signer.get(), nullptr, EVP_sha256(), nullptr, key.get()) == 1 &&
            EVP_DigestSign(signer.get(), octets_of(signature), &bytes, octets_of(text),
                           text.size()) == 1,
        "OpenSSL can sign");
  signature.resize(bytes);
  return signature;
}

// The part of one of our certificates that its authority has signed.
inline ByteString signed_part_of(ByteView der) {
  Fields fields(der.subspan(4 + 2));
  return joined({der.subspan(4, 4 + fields.number(2))});
}

inline ByteString certificate_of(ByteView signed_part, const PrivateKey& authority) {
  const ByteString signature = sized(1, {bytes_in("00"), signature_of(signed_part, authority)});
  return joined(
      {bytes_in("30 82"),
       sized(2, {signed_part, bytes_in("30 0a 06 08 2a 86 48 ce 3d 04 03 02 03"), signature})});
}

// Whether OpenSSL would take it for a node's, with the settings of our handshakes.
inline bool openssl_accepts(ByteView node, ByteView authority, time_t now) {
  const auto decode = [](ByteView der) {
    const unsigned char* next = octets_of(der);
    return Certificate(d2i_X509(nullptr, &next, static_cast<long>(der.size())));
  };
  const Certificate leaf = decode(node);
  const Certificate root = decode(authority);
  const Owned<X509_STORE, X509_STORE_free> store(X509_STORE_new());
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> verifier(X509_STORE_CTX_new());
  bool accepts = leaf && root && X509_STORE_add_cert(store.get(), root.get()) == 1 &&
                 X509_STORE_CTX_init(verifier.get(), store.get(), leaf.get(), nullptr) == 1 &&
                 X509_STORE_CTX_set_default(verifier.get(), "ssl_server") == 1;
  if (accepts) {
    X509_VERIFY_PARAM* rules = X509_STORE_CTX_get0_param(verifier.get());
    X509_VERIFY_PARAM_set_flags(rules, X509_V_FLAG_PARTIAL_CHAIN);
    X509_VERIFY_PARAM_set_auth_level(rules, 2);
    X509_VERIFY_PARAM_set_time(rules, now);
    X509_VERIFY_PARAM_set_hostflags(rules, kStrictNames);
    X509_VERIFY_PARAM_set1_host(rules, kNodeName, 0);
    accepts = X509_verify_cert(verifier.get()) == 1;
  }
  ERR_clear_error();
  return accepts;
}

// Exchanges keys with a lean caller, as anybody can, and then says what it is told to.
class RogueServer {
 public:
  // It pretends to take the caller's shared key if it is given a secret for that.
  explicit RogueServer(ByteView callers_hello, ByteView secret = {}) : keys_(secret) {
    const size_t share_at = place_of(bytes_in("00 17 00 41 04"), callers_hello) + 4;
    const auto theirs = Fields(callers_hello.subspan(share_at)).take<PublicKey>();
    const KeyShare share;
    hello_ = lean::ServersHello{{}, share.public_key(), !secret.empty()}.record();
    keys_.add(lean::content_of(callers_hello));
    keys_.add(lean::content_of(hello_));
    secrets_ = keys_.for_the_handshake(share.secret_with(theirs).value().view());
  }

  RogueServer& say(ByteView messages) {
    keys_.add(messages);
    flight_ = joined({flight_, messages});
    return *this;
  }
  RogueServer& say(uint8_t type, ByteView content) { return say(lean::message(type, content)); }
  RogueServer& extensions() { return say(SSL3_MT_ENCRYPTED_EXTENSIONS, bytes_in("00 00")); }
  RogueServer& request() { return say(SSL3_MT_CERTIFICATE_REQUEST, bytes_in("00 00 00")); }
  RogueServer& certificate(ByteView der) {
    return say(SSL3_MT_CERTIFICATE,
               joined({bytes_in("00"), sized(3, {sized(3, {der}), bytes_in("00 00")})}));
  }
  RogueServer& proof(const PrivateKey& key, std::string_view role = "server") {
    const ByteString statement =
        joined({ByteString(64, std::byte{' '}), bytes_of("TLS 1.3, "), bytes_of(role),
                bytes_of(" CertificateVerify"), bytes_in("00"), keys_.transcript()});
    return say(SSL3_MT_CERTIFICATE_VERIFY,
               joined({bytes_in("04 03"), sized(2, {signature_of(statement, key)})}));
  }
  RogueServer& finished() { return say(SSL3_MT_FINISHED, keys_.finished(secrets_.of_server)); }

  ByteString answer() const {
    ByteString all = hello_;
    lean::append_sealed(secrets_.of_server, flight_, all);
    return all;
  }

 private:
  KeySchedule keys_;
  TrafficSecrets secrets_;
  ByteString hello_;
  ByteString flight_;
};

}  // namespace shardkeep

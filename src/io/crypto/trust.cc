#include "io/crypto/trust.h"

#include <fmt/core.h>
#include <openssl/x509v3.h>

#include "base/check.h"
#include "base/hash.h"
#include "io/crypto/records.h"
#include "io/crypto/tls.h"

namespace shardkeep {
namespace {

constexpr long kMaxPeerCertificatesBytes = 16 * kKiB;
constexpr int kSecurityLevel = 2;  // 112 bits, so RSA needs 2,048.
constexpr std::string_view kSignatures =
    "ECDSA+SHA256:ECDSA+SHA384:ECDSA+SHA512:rsa_pss_rsae_sha256:rsa_pss_rsae_sha384:"
    "rsa_pss_rsae_sha512:rsa_pss_pss_sha256:rsa_pss_pss_sha384:rsa_pss_pss_sha512:RSA+SHA256:"
    "RSA+SHA384:RSA+SHA512";

// Prefers X25519 for the key exchange. A host's default may prefer P-384, which costs five times as
// much and adds no strength beyond that of the cipher and the certificates. The first list needs
// OpenSSL 3.5. A library that accepts neither list, as under FIPS, keeps its default.
void prefer_a_quick_key_exchange(SSL_CTX* context) {
  for (const char* groups :
       {"X25519MLKEM768:X25519:P-256:P-384:P-521", "X25519:P-256:P-384:P-521"}) {
    if (SSL_CTX_set1_groups_list(context, groups) == 1) break;
  }
  ERR_clear_error();
}

// The first list needs OpenSSL 3.5, and the last has only what FIPS allows.
void accept_the_usual_signatures(SSL_CTX* context) {
  for (const char* more : {":ed25519:ed448:mldsa44:mldsa65:mldsa87", ":ed25519:ed448", ""}) {
    const std::string list = std::string(kSignatures) + more;
    if (SSL_CTX_set1_sigalgs_list(context, list.c_str()) == 1 &&
        SSL_CTX_set1_client_sigalgs_list(context, list.c_str()) == 1) {
      break;
    }
  }
  ERR_clear_error();
}

// A new context has the settings of the host's openssl.cnf. Not loading that file is no option,
// because the application's own use of OpenSSL shares it.
void undo_the_hosts_policy(SSL_CTX* context) {
  SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_clear_options(context, SSL_OP_NO_TLSv1_3);
  SSL_CTX_set_security_level(context, kSecurityLevel);
  accept_the_usual_signatures(context);
}

void set_policy(SSL_CTX* context) {
  undo_the_hosts_policy(context);
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  // What ca.pem has is trusted, even if it is an intermediate of an authority that is not.
  X509_STORE_set_flags(SSL_CTX_get_cert_store(context), X509_V_FLAG_PARTIAL_CHAIN);
  SSL_CTX_set_ciphersuites(
      context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  prefer_a_quick_key_exchange(context);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_max_cert_list(context, kMaxPeerCertificatesBytes);
  // Only the keys of shared_key.h stand in for certificates, and never for the key exchange.
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_clear_options(context, SSL_OP_ALLOW_NO_DHE_KEX);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  allow_taking_secrets(context);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // The peer has the authority's certificate already.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return 0; });
}

Owned<SSL_CTX, SSL_CTX_free> new_context() {
  ERR_clear_error();
  Owned<SSL_CTX, SSL_CTX_free> context(SSL_CTX_new(TLS_method()));
  check(context != nullptr, "OpenSSL has memory for a context");
  set_policy(context.get());
  return context;
}

// The store has each certificate once.
uint64_t digest_of(X509_STORE* store) {
  uint64_t digest = 0;
  const auto* objects = X509_STORE_get0_objects(store);
  for (int i = 0; i < sk_X509_OBJECT_num(objects); ++i) {
    const X509* authority = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(objects, i));
    std::array<unsigned char, EVP_MAX_MD_SIZE> hash{};
    if (authority != nullptr && X509_digest(authority, EVP_sha256(), hash.data(), nullptr) == 1)
      digest ^= hash_of({reinterpret_cast<const char*>(hash.data()), hash.size()});
  }
  return digest;
}

Error bad(const std::filesystem::path& file) {
  return {ErrorCode::kInvalid, fmt::format("cannot use {}: {}; `shardkeep certs` makes such files",
                                           file.string(), take_openssl_error())};
}

}  // namespace

Result<std::shared_ptr<Trust>> Trust::load(const Files& files) {
  std::string authorities;
  for (const std::filesystem::path& file : files) {
    auto text = read_small_file(file);
    if (!text)
      return Error{ErrorCode::kInvalid,
                   text.error().message + "; `shardkeep certs` makes such files"};
    if (&file == &files.front()) authorities = *std::move(text);
  }
  const OpenSslUse use;
  if (!use) return Error{ErrorCode::kUnavailable, "the process is exiting"};
  auto trust = std::make_shared<Trust>();
  if (files.size() == 1) trust->own_authorities_ = OwnAuthorities::in(authorities);
  if (trust->own_authorities_) return trust;

  auto context = new_context();
  if (SSL_CTX_load_verify_file(context.get(), files[0].c_str()) != 1) return bad(files[0]);
  if (files.size() > 1) {
    trust->digest_of_authorities_ = digest_of(SSL_CTX_get_cert_store(context.get()));
    if (SSL_CTX_use_certificate_chain_file(context.get(), files[1].c_str()) != 1) {
      return bad(files[1]);
    }
    if (SSL_CTX_use_PrivateKey_file(context.get(), files[2].c_str(), SSL_FILETYPE_PEM) != 1 ||
        SSL_CTX_check_private_key(context.get()) != 1) {
      return bad(files[2]);
    }
  }
  Keyring::add_to(context.get(), kNodeName, trust->keyring_);
  trust->context_ = std::move(context);
  return trust;
}

// An authority that OpenSSL does not take is left out, and the handshake then says that it lacks.
SSL_CTX* Trust::context() {
  const std::lock_guard lock(mutex_);
  if (context_ || !own_authorities_) return context_.get();
  context_ = new_context();
  for (const ByteString& der : own_authorities_->certificates()) {
    const unsigned char* next = octets_of(ByteView(der));
    const Owned<X509, X509_free> authority(d2i_X509(nullptr, &next, static_cast<long>(der.size())));
    if (authority) X509_STORE_add_cert(SSL_CTX_get_cert_store(context_.get()), authority.get());
  }
  ERR_clear_error();
  Keyring::add_to(context_.get(), kNodeName, keyring_);
  return context_.get();
}

}  // namespace shardkeep

#include "io/crypto/tls.h"

#include <openssl/x509v3.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "io/crypto/records.h"
#include "io/crypto/shared_key.h"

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

}  // namespace

Result<std::shared_ptr<Tls>> Tls::for_client(const std::filesystem::path& authority) {
  std::error_code ignored;
  return open({is_directory(authority, ignored) ? authority / kAuthorityFile : authority});
}

Result<std::shared_ptr<Tls>> Tls::for_node(const std::filesystem::path& folder) {
  return open({folder / kAuthorityFile, folder / kNodeCertificateFile, folder / kNodeKeyFile});
}

Result<std::shared_ptr<Tls>> Tls::open(Files files) {
  std::shared_ptr<Tls> tls(new Tls(std::move(files)));
  if (Status loaded = tls->load(); !loaded) return loaded.error();
  return tls;
}

Status Tls::load() {
  const auto bad = [](const std::filesystem::path& file) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("cannot use {}: {}; `shardkeep certs` makes such files", file.string(),
                             take_openssl_error())};
  };
  for (const std::filesystem::path& file : files_) {
    const auto text = read_small_file(file);
    if (!text)
      return Error{ErrorCode::kInvalid,
                   text.error().message + "; `shardkeep certs` makes such files"};
  }
  const OpenSslUse use;
  if (!use) return Error{ErrorCode::kUnavailable, "the process is exiting"};
  ERR_clear_error();
  Owned<SSL_CTX, SSL_CTX_free> context(SSL_CTX_new(TLS_method()));
  check(context != nullptr, "OpenSSL has memory for a context");
  set_policy(context.get());
  if (SSL_CTX_load_verify_file(context.get(), files_[0].c_str()) != 1) return bad(files_[0]);
  if (files_.size() > 1) {
    if (SSL_CTX_use_certificate_chain_file(context.get(), files_[1].c_str()) != 1) {
      return bad(files_[1]);
    }
    if (SSL_CTX_use_PrivateKey_file(context.get(), files_[2].c_str(), SSL_FILETYPE_PEM) != 1 ||
        SSL_CTX_check_private_key(context.get()) != 1) {
      return bad(files_[2]);
    }
  }
  Keyring::add_to(context.get(), kNodeName);
  context_ = std::move(context);
  return Ok{};
}

std::shared_ptr<SSL_CTX> Tls::current_context() {
  const std::lock_guard lock(mutex_);
  if (watch_.changed(std::chrono::steady_clock::now())) {
    if (const Status loaded = load(); !loaded) {
      // In an application, spdlog's default logger would write into its standard output.
      spdlog::logger clients("shardkeep", std::make_shared<spdlog::sinks::stderr_sink_st>());
      spdlog::logger& log = files_.size() > 1 ? *spdlog::default_logger_raw() : clients;
      log.warn("keeping the old certificates: {}", loaded.error().message);
    }
  }
  return context_;
}

bool Tls::wants_a_ticket() {
  const OpenSslUse use;
  return use && files_.size() == 1 && !Keyring::of(current_context().get()).key_to_offer();
}

bool Tls::is_trusted() {
  const OpenSslUse use;
  return use && !Keyring::of(current_context().get()).has_expired();
}

TlsSession Tls::start(const std::string& peer_name) {
  TlsSession session(SSL_new(current_context().get()));
  check(session != nullptr, "OpenSSL has memory for a session");
  SSL_set_hostflags(session.get(), kStrictNames);
  check(SSL_set1_host(session.get(), peer_name.c_str()) == 1, "a peer's name can be checked");
  return session;
}

TlsSession Tls::start_calling(const std::string& name) {
  const OpenSslUse use;
  if (!use) return nullptr;
  TlsSession session = start(name);
  SSL_set_connect_state(session.get());
  return session;
}

TlsSession Tls::start_serving() {
  const OpenSslUse use;
  if (!use) return nullptr;
  TlsSession session = start(kNodeName);
  SSL_set_accept_state(session.get());
  return session;
}

}  // namespace shardkeep

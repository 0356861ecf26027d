#include "io/crypto/shared_key.h"

#include <openssl/hmac.h>
#include <openssl/sha.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <span>
#include <string_view>
#include <tuple>

#include "io/crypto/openssl.h"

namespace shardkeep {
namespace {

using Digest = std::array<unsigned char, SHA256_DIGEST_LENGTH>;

constexpr std::string_view kSecretLabel = "shardkeep pre-shared key 1: secret";
constexpr std::string_view kIdentityLabel = "shardkeep pre-shared key 1: identity";
constexpr std::string_view kTicketLabel = "shardkeep pre-shared key 1: tickets ";
// Marks the sessions that are made of the shared key. Those get no tickets, so no ticket has it.
constexpr std::string_view kNodeMark = "node";
constexpr std::array<unsigned char, 2> kAes128GcmSha256{0x13, 0x01};

// It belongs to the context, so a session that outlives a reload keeps the one that it began with.
struct SharedKey {
  ~SharedKey() { OPENSSL_cleanse(secret.data(), secret.size()); }

  Digest identity{};  // Names the key, and is sent in the clear.
  Digest secret{};
  Owned<ASN1_TIME, ASN1_TIME_free> expires;
};

struct Ticket {
  std::mutex mutex;
  Owned<SSL_SESSION, SSL_SESSION_free> session;
  Owned<ASN1_TIME, ASN1_TIME_free> expires;
};

template <typename T>
int index_in_context() {
  static const int index = SSL_CTX_get_ex_new_index(
      0, nullptr, nullptr, nullptr,
      [](void*, void* kept, CRYPTO_EX_DATA*, int, long, void*) { delete static_cast<T*>(kept); });
  return index;
}

template <typename T>
T* kept_for(const SSL* session) {
  return static_cast<T*>(SSL_CTX_get_ex_data(SSL_get_SSL_CTX(session), index_in_context<T>()));
}

template <typename T>
void keep_in(SSL_CTX* context, std::unique_ptr<T> kept) {
  if (SSL_CTX_set_ex_data(context, index_in_context<T>(), kept.get()) == 1) {
    std::ignore = kept.release();
  }
}

const SharedKey* current_key(SSL* session) {
  const auto* key = kept_for<SharedKey>(session);
  return key != nullptr && X509_cmp_current_time(key->expires.get()) > 0 ? key : nullptr;
}

bool expect_name(X509_VERIFY_PARAM* verification, const char* name) {
  X509_VERIFY_PARAM_set_hostflags(verification, kStrictNames);
  return X509_VERIFY_PARAM_set1_host(verification, name, 0) == 1;
}

Owned<ASN1_TIME, ASN1_TIME_free> first_expiry(const STACK_OF(X509) * chain) {
  const ASN1_TIME* first = nullptr;
  for (int i = 0; i < sk_X509_num(chain); ++i) {
    const ASN1_TIME* end = X509_get0_notAfter(sk_X509_value(chain, i));
    if (first == nullptr || ASN1_TIME_compare(end, first) < 0) first = end;
  }
  return Owned<ASN1_TIME, ASN1_TIME_free>(first != nullptr ? ASN1_TIME_dup(first) : nullptr);
}

// Verifies the context's own certificate as a peer would, and returns when the first certificate
// of its chain expires.
Owned<ASN1_TIME, ASN1_TIME_free> trusted_until(SSL_CTX* context, const char* name) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, &intermediates);
  Owned<ASN1_TIME, ASN1_TIME_free> first;
  for (const char* purpose : {"ssl_client", "ssl_server"}) {
    const Owned<X509_STORE_CTX, X509_STORE_CTX_free> check(X509_STORE_CTX_new());
    if (!check ||
        X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(context),
                            SSL_CTX_get0_certificate(context), intermediates) != 1 ||
        X509_STORE_CTX_set_default(check.get(), purpose) != 1 ||
        !expect_name(X509_STORE_CTX_get0_param(check.get()), name) ||
        X509_verify_cert(check.get()) != 1) {
      return nullptr;
    }
    first = first_expiry(X509_STORE_CTX_get0_chain(check.get()));
  }
  return first;
}

bool derive(const EVP_PKEY* private_key, std::string_view label, Digest& into) {
  unsigned char* encoded = nullptr;
  const int size = i2d_PrivateKey(private_key, &encoded);
  if (size <= 0) return false;
  const bool derived = HMAC(EVP_sha256(), label.data(), static_cast<int>(label.size()), encoded,
                            size, into.data(), nullptr) != nullptr;
  OPENSSL_clear_free(encoded, size);
  return derived;
}

// OpenSSL wants a name, a key for the MAC and a key for the cipher, in 80 bytes.
bool set_ticket_keys(SSL_CTX* context, const EVP_PKEY* private_key) {
  constexpr long kWantedBytes = 80;
  std::array<Digest, 3> keys{};
  bool made = true;
  for (size_t i = 0; i < keys.size(); ++i) {
    made = made && derive(private_key, std::string(kTicketLabel) + std::to_string(i), keys[i]);
  }
  made = made && SSL_CTX_set_tlsext_ticket_keys(context, keys.data(), kWantedBytes) == 1;
  OPENSSL_cleanse(keys.data(), sizeof keys);
  return made;
}

SSL_SESSION* session_with(const SharedKey& key, SSL* connection) {
  Owned<SSL_SESSION, SSL_SESSION_free> session(SSL_SESSION_new());
  const SSL_CIPHER* cipher = SSL_CIPHER_find(connection, kAes128GcmSha256.data());
  const bool made =
      session && cipher != nullptr &&
      SSL_SESSION_set1_master_key(session.get(), key.secret.data(), key.secret.size()) == 1 &&
      SSL_SESSION_set1_id_context(session.get(), key.identity.data(), key.identity.size()) == 1 &&
      SSL_SESSION_set1_ticket_appdata(session.get(), kNodeMark.data(), kNodeMark.size()) == 1 &&
      SSL_SESSION_set_cipher(session.get(), cipher) == 1 &&
      SSL_SESSION_set_protocol_version(session.get(), TLS1_3_VERSION) == 1;
  return made ? session.release() : nullptr;
}

// Both callbacks decline by leaving `session` null.
int offer(SSL* connection, const EVP_MD* digest, const unsigned char** identity, size_t* size,
          SSL_SESSION** session) {
  *session = nullptr;
  const SharedKey* key = current_key(connection);
  if (key == nullptr || (digest != nullptr && EVP_MD_is_a(digest, "SHA256") != 1)) return 1;
  *identity = key->identity.data();
  *size = key->identity.size();
  *session = session_with(*key, connection);
  return 1;
}

int find(SSL* connection, const unsigned char* identity, size_t size, SSL_SESSION** session) {
  const SharedKey* key = current_key(connection);
  const bool is_ours =
      key != nullptr && std::ranges::equal(key->identity, std::span(identity, size));
  *session = is_ours ? session_with(*key, connection) : nullptr;
  return 1;
}

}  // namespace

void use_a_shared_key(SSL_CTX* context, const char* name) {
  auto key = std::make_unique<SharedKey>();
  key->expires = trusted_until(context, name);
  const EVP_PKEY* private_key = SSL_CTX_get0_privatekey(context);
  // A server that verifies peers takes no key unless its context has an id.
  const bool made =
      key->expires && derive(private_key, kSecretLabel, key->secret) &&
      derive(private_key, kIdentityLabel, key->identity) && set_ticket_keys(context, private_key) &&
      SSL_CTX_set_session_id_context(context, key->identity.data(), key->identity.size()) == 1;
  if (made) {
    keep_in(context, std::move(key));
    SSL_CTX_set_psk_find_session_callback(context, find);
  }
  ERR_clear_error();
}

// It looks at the session that was chosen. That `find` was called proves nothing, because a caller
// may name the shared key and then go on with a ticket.
bool began_with_the_shared_key(const SSL* session) {
  void* mark = nullptr;
  size_t size = 0;
  return SSL_session_reused(session) == 1 &&
         SSL_SESSION_get0_ticket_appdata(SSL_get_session(session), &mark, &size) == 1 &&
         std::string_view(static_cast<const char*>(mark), size) == kNodeMark;
}

void make_room_for_a_ticket(SSL_CTX* context) { keep_in(context, std::make_unique<Ticket>()); }

// A ticket never earns another, so a client sees a certificate again when it runs out.
bool issue_a_ticket(SSL* session) {
  return SSL_session_reused(session) == 0 && SSL_get0_peer_certificate(session) == nullptr &&
         current_key(session) != nullptr && SSL_new_session_ticket(session) == 1;
}

// OpenSSL changes a session that it uses, so it gets only copies.
void keep_the_ticket(SSL* session) {
  auto* ticket = kept_for<Ticket>(session);
  if (ticket == nullptr || SSL_SESSION_has_ticket(SSL_get_session(session)) != 1) return;
  const std::lock_guard lock(ticket->mutex);
  ticket->session.reset(SSL_SESSION_dup(SSL_get_session(session)));
  ticket->expires = first_expiry(SSL_get0_verified_chain(session));
}

void offer_a_key(SSL* session) {
  SSL_set_psk_use_session_callback(session, offer);
  auto* ticket = kept_for<Ticket>(session);
  if (ticket == nullptr) return;
  const std::lock_guard lock(ticket->mutex);
  if (!ticket->session || !ticket->expires || X509_cmp_current_time(ticket->expires.get()) <= 0) {
    return;
  }
  const Owned<SSL_SESSION, SSL_SESSION_free> copy(SSL_SESSION_dup(ticket->session.get()));
  SSL_set_session(session, copy.get());
}

}  // namespace shardkeep

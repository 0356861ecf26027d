#include "io/crypto/shared_key.h"

#include <openssl/rand.h>

#include <algorithm>
#include <cstring>
#include <ctime>
#include <string_view>

#include "base/check.h"
#include "io/crypto/layout.h"
#include "io/crypto/primitives.h"

namespace shardkeep {
namespace {

constexpr std::string_view kSecretLabel = "shardkeep pre-shared key 2";
constexpr std::string_view kIssuerLabel = "issuer";
constexpr std::string_view kNodeMark = "node";  // Of a session that is made of the nodes' key.
constexpr std::array<unsigned char, 2> kAes128GcmSha256{0x13, 0x01};
constexpr size_t kSecretBytes = SHA256_DIGEST_LENGTH;
constexpr time_t kTicketLifeSeconds = 7200;
constexpr size_t kTicketBytes = sizeof(SharedKey::Identity) + kSecretBytes;

int index_in_context() {
  static const int index = SSL_CTX_get_ex_new_index(
      0, nullptr, nullptr, nullptr, [](void*, void* kept, CRYPTO_EX_DATA*, int, long, void*) {
        delete static_cast<std::shared_ptr<Keyring>*>(kept);
      });
  return index;
}

int index_in_session() {
  static const int index = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  return index;
}

std::optional<SharedKey>* room_for_a_ticket(const SSL* session) {
  return static_cast<std::optional<SharedKey>*>(SSL_get_ex_data(session, index_in_session()));
}

bool expect_name(X509_VERIFY_PARAM* verification, const char* name) {
  X509_VERIFY_PARAM_set_hostflags(verification, kStrictNames);
  return X509_VERIFY_PARAM_set1_host(verification, name, 0) == 1;
}

time_t first_expiry(const STACK_OF(X509) * chain) {
  time_t first = 0;
  for (int i = 0; i < sk_X509_num(chain); ++i) {
    tm end{};
    if (ASN1_TIME_to_tm(X509_get0_notAfter(sk_X509_value(chain, i)), &end) != 1) return 0;
    first = i == 0 ? timegm(&end) : std::min(first, timegm(&end));
  }
  return first;
}

// Verifies the context's own certificate as a peer would, and returns when the first certificate
// of its chain expires.
time_t trusted_until(SSL_CTX* context, const char* name) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, &intermediates);
  time_t first = 0;
  for (const char* purpose : {"ssl_client", "ssl_server"}) {
    const Owned<X509_STORE_CTX, X509_STORE_CTX_free> check(X509_STORE_CTX_new());
    if (!check ||
        X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(context),
                            SSL_CTX_get0_certificate(context), intermediates) != 1 ||
        X509_STORE_CTX_set_default(check.get(), purpose) != 1 ||
        !expect_name(X509_STORE_CTX_get0_param(check.get()), name) ||
        X509_verify_cert(check.get()) != 1) {
      return 0;
    }
    first = first_expiry(X509_STORE_CTX_get0_chain(check.get()));
  }
  return first;
}

TrafficSecret derive(ByteView key, ByteView text) {
  return TrafficSecret::of(hmac_as_the_host_allows(key, text));
}

SharedKey key_of(const SharedKey::Identity& identity, const TrafficSecret& nodes_secret) {
  return {identity, derive(nodes_secret.view(), std::as_bytes(std::span(&identity, 1)))};
}

// Gives nothing if the key cannot be exported.
std::optional<TrafficSecret> secret_of(const EVP_PKEY* private_key) {
  unsigned char* encoded = nullptr;
  const int size = i2d_PrivateKey(private_key, &encoded);
  if (size <= 0) return std::nullopt;
  const TrafficSecret secret =
      derive(bytes_of(kSecretLabel), std::as_bytes(std::span(encoded, size)));
  OPENSSL_clear_free(encoded, size);
  return secret;
}

// OpenSSL takes a key in the form of an earlier session. Null declines.
SSL_SESSION* as_session(const SharedKey& key, SSL* session) {
  const SSL_CIPHER* suite = SSL_CIPHER_find(session, kAes128GcmSha256.data());
  const ByteView issuer = key.identity.issuer;
  Owned<SSL_SESSION, SSL_SESSION_free> made(SSL_SESSION_new());
  const bool is_made =
      made && suite != nullptr && SSL_SESSION_set_cipher(made.get(), suite) == 1 &&
      SSL_SESSION_set_protocol_version(made.get(), TLS1_3_VERSION) == 1 &&
      SSL_SESSION_set1_master_key(made.get(), octets_of(ByteView(key.secret.bytes)),
                                  key.secret.size) == 1 &&
      SSL_SESSION_set1_id_context(made.get(), octets_of(issuer), issuer.size()) == 1 &&
      SSL_set_session_id_context(session, octets_of(issuer), issuer.size()) == 1 &&
      (!key.is_of_a_node() ||
       SSL_SESSION_set1_ticket_appdata(made.get(), kNodeMark.data(), kNodeMark.size()) == 1);
  return is_made ? made.release() : nullptr;
}

int offer_key(SSL* session, const EVP_MD* digest, const unsigned char** name, size_t* bytes,
              SSL_SESSION** offered) {
  thread_local SharedKey::Identity identity;  // OpenSSL copies it on return.
  const auto key = Keyring::of(SSL_get_SSL_CTX(session)).key_to_offer();
  *offered = nullptr;
  if (!key || (digest != nullptr && EVP_MD_is_a(digest, "SHA256") != 1)) return 1;
  identity = key->identity;
  *name = reinterpret_cast<const unsigned char*>(&identity);
  *bytes = sizeof identity;
  *offered = as_session(*key, session);
  return 1;
}

}  // namespace

std::optional<SharedKey> SharedKey::from_ticket(ByteView content) {
  Fields fields(content);
  SharedKey ticket;
  ticket.identity.issuer = fields.take<decltype(Identity::issuer)>();
  ticket.identity.holder = fields.take<decltype(Identity::holder)>();
  ticket.secret = TrafficSecret::of(fields.take(kSecretBytes));
  return fields.has_ended_well() ? std::optional(ticket) : std::nullopt;
}

void Keyring::add_to(SSL_CTX* context, const char* name, std::shared_ptr<Keyring> given) {
  check(
      SSL_CTX_set_ex_data(context, index_in_context(), new std::shared_ptr(std::move(given))) == 1,
      "OpenSSL has memory for a context");
  add_the_ticket_extension(context);
  if (SSL_CTX_get0_certificate(context) == nullptr) return;
  Keyring& keys = of(context);
  keys.expires_ = trusted_until(context, name);
  keys.nodes_secret_ = secret_of(SSL_CTX_get0_privatekey(context));
  ERR_clear_error();
  if (!keys.nodes_secret_) return;
  SharedKey::Identity identity;
  const TrafficSecret issuer = derive(keys.nodes_secret_->view(), bytes_of(kIssuerLabel));
  std::copy_n(issuer.bytes.begin(), identity.issuer.size(), identity.issuer.begin());
  keys.own_ = key_of(identity, *keys.nodes_secret_);
  SSL_CTX_set_psk_find_session_callback(context, find_key);
}

Keyring& Keyring::of(const SSL_CTX* context) {
  return **static_cast<std::shared_ptr<Keyring>*>(SSL_CTX_get_ex_data(context, index_in_context()));
}

std::optional<SharedKey> Keyring::key_to_offer() {
  const std::lock_guard lock(mutex_);
  return time(nullptr) < expires_ ? own_ : std::nullopt;
}

bool Keyring::has_expired() {
  const std::lock_guard lock(mutex_);
  return time(nullptr) >= expires_;
}

std::optional<SharedKey> Keyring::key_to_accept(const SharedKey::Identity& identity) {
  const auto own = key_to_offer();
  if (!nodes_secret_ || !own || identity.issuer != own->identity.issuer) return std::nullopt;
  return key_of(identity, *nodes_secret_);
}

int Keyring::find_key(SSL* session, const unsigned char* name, size_t bytes, SSL_SESSION** found) {
  SharedKey::Identity identity;
  *found = nullptr;
  if (bytes != sizeof identity) return 1;
  std::memcpy(&identity, name, bytes);
  const auto key = of(SSL_get_SSL_CTX(session)).key_to_accept(identity);
  if (key) *found = as_session(*key, session);
  return 1;
}

// The server alone chooses the identity, so nobody can ask for the secret of another's ticket.
std::optional<SharedKey> Keyring::new_ticket() {
  const auto own = key_to_offer();
  if (!own) return std::nullopt;
  SharedKey::Identity identity = own->identity;
  check(RAND_bytes(octets_of(identity.holder), identity.holder.size()) == 1,
        "OpenSSL has randomness");
  identity.holder[0] = std::byte{1};
  return key_to_accept(identity);
}

// A node asks for no ticket, because it would pass for a client with it.
void Keyring::offer_a_key(SSL* session, std::optional<SharedKey>& ticket) {
  SSL_set_psk_use_session_callback(session, offer_key);
  if (SSL_get_certificate(session) == nullptr)
    SSL_set_ex_data(session, index_in_session(), &ticket);
}

void Keyring::keep_the_ticket(SSL* session, const SharedKey& ticket) {
  check(SSL_is_init_finished(session) == 1 && SSL_session_reused(session) == 0,
        "a ticket is kept only from a verified node");
  of(SSL_get_SSL_CTX(session)).keep(ticket, first_expiry(SSL_get0_verified_chain(session)));
}

void Keyring::keep(const SharedKey& ticket, time_t trusted_until) {
  check(!nodes_secret_, "only a client keeps a ticket");
  const std::lock_guard lock(mutex_);
  own_ = ticket;
  expires_ = std::min(trusted_until, time(nullptr) + kTicketLifeSeconds);
}

// It looks at the session that was chosen. That a key was looked up proves nothing, because a
// caller may name several.
bool Keyring::has_used_the_nodes_key(const SSL* session) {
  void* mark = nullptr;
  size_t bytes = 0;
  return SSL_session_reused(session) == 1 &&
         SSL_SESSION_get0_ticket_appdata(SSL_get_session(session), &mark, &bytes) == 1 &&
         std::string_view(static_cast<const char*>(mark), bytes) == kNodeMark;
}

// The caller's extension is empty. The server's has the identity and then the secret. A ticket
// never earns another, so a client sees a certificate again when it runs out.
void Keyring::add_the_ticket_extension(SSL_CTX* context) {
  const auto write = [](SSL* session, unsigned, unsigned, const unsigned char** content,
                        size_t* bytes, X509*, size_t, int*, void*) -> int {
    if (SSL_is_server(session) == 0) return room_for_a_ticket(session) != nullptr;
    if (SSL_session_reused(session) == 1) return 0;
    const auto ticket = of(SSL_get_SSL_CTX(session)).new_ticket();
    auto* copy = static_cast<std::byte*>(ticket ? OPENSSL_malloc(kTicketBytes) : nullptr);
    if (copy == nullptr) return 0;
    std::memcpy(copy, &ticket->identity, sizeof ticket->identity);
    std::memcpy(copy + sizeof ticket->identity, ticket->secret.bytes.data(), kSecretBytes);
    *content = reinterpret_cast<unsigned char*>(copy);
    *bytes = kTicketBytes;
    return 1;
  };
  const auto wipe = [](SSL*, unsigned, unsigned, const unsigned char* content, void*) {
    OPENSSL_clear_free(const_cast<unsigned char*>(content), kTicketBytes);
  };
  const auto read = [](SSL* session, unsigned, unsigned, const unsigned char* content, size_t bytes,
                       X509*, size_t, int*, void*) {
    std::optional<SharedKey>* room = room_for_a_ticket(session);
    if (room != nullptr && SSL_session_reused(session) == 0)
      *room = SharedKey::from_ticket(std::as_bytes(std::span(content, bytes)));
    return 1;
  };
  check(SSL_CTX_add_custom_ext(context, kTicketExtension,
                               SSL_EXT_CLIENT_HELLO | SSL_EXT_TLS1_3_ENCRYPTED_EXTENSIONS, write,
                               wipe, nullptr, read, nullptr) == 1,
        "OpenSSL takes an extension");
}

}  // namespace shardkeep

#include "io/crypto/shared_key.h"

#include <openssl/rand.h>

#include <algorithm>
#include <ctime>
#include <string_view>

#include "base/check.h"
#include "io/crypto/key_schedule.h"

namespace shardkeep {
namespace {

constexpr std::string_view kSecretLabel = "shardkeep pre-shared key 2";
constexpr time_t kTicketLifeSeconds = 7200;
// A ticket travels among the server's encrypted extensions, which its signature covers. So a client
// has it a round trip sooner than a NewSessionTicket. The number is one of those for private use.
constexpr unsigned kTicketExtension = 0xff53;
constexpr size_t kTicketBytes = sizeof(SharedKey::Identity) + kSha256Bytes;
// The first byte of an identity. A node's is all zeros, and the rest of a ticket's is random.
constexpr std::byte kTicketMark{1};

int index_in_context() {
  static const int index = SSL_CTX_get_ex_new_index(
      0, nullptr, nullptr, nullptr, [](void*, void* kept, CRYPTO_EX_DATA*, int, long, void*) {
        delete static_cast<Keyring*>(kept);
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

// Gives nothing if the key cannot be exported.
std::optional<TrafficSecret> secret_of(const EVP_PKEY* private_key) {
  unsigned char* encoded = nullptr;
  const int size = i2d_PrivateKey(private_key, &encoded);
  if (size <= 0) return std::nullopt;
  const TrafficSecret secret =
      Hmac().sign(std::as_bytes(std::span(kSecretLabel)), std::as_bytes(std::span(encoded, size)));
  OPENSSL_clear_free(encoded, size);
  return secret;
}

}  // namespace

bool SharedKey::is_of_a_node() const { return identity == Identity{}; }

void Keyring::add_to(SSL_CTX* context, const char* name, const KeyGroup* best_group) {
  check(SSL_CTX_set_ex_data(context, index_in_context(), new Keyring) == 1,
        "OpenSSL has memory for a context");
  Keyring& keys = of(context);
  keys.suite_ = sk_SSL_CIPHER_value(SSL_CTX_get_ciphers(context), 0);
  if (best_group == nullptr || keys.suite_ == nullptr ||
      SSL_CIPHER_get_id(keys.suite_) != TLS1_3_CK_AES_128_GCM_SHA256) {
    return;
  }
  keys.best_group_ = best_group;
  add_the_ticket_extension(context);
  if (SSL_CTX_get0_certificate(context) == nullptr) return;
  keys.expires_ = trusted_until(context, name);
  keys.nodes_secret_ = secret_of(SSL_CTX_get0_privatekey(context));
  keys.own_ = keys.key_to_accept({}, *best_group);
  ERR_clear_error();
}

Keyring& Keyring::of(const SSL_CTX* context) {
  return *static_cast<Keyring*>(SSL_CTX_get_ex_data(context, index_in_context()));
}

std::optional<SharedKey> Keyring::key_to_offer() {
  const std::lock_guard lock(mutex_);
  return time(nullptr) < expires_ ? own_ : std::nullopt;
}

std::optional<SharedKey> Keyring::key_to_accept(const SharedKey::Identity& identity,
                                                const KeyGroup& group) {
  const std::lock_guard lock(mutex_);
  const bool has_group = &group == best_group_ || &group == &kX25519;
  if (!nodes_secret_ || !has_group || time(nullptr) >= expires_) return std::nullopt;
  return SharedKey{identity, Hmac().sign(view_of(*nodes_secret_), identity), &group};
}

// The server alone chooses the identity, so nobody can ask for the secret of another's ticket.
std::optional<SharedKey> Keyring::new_ticket() {
  SharedKey::Identity identity{};
  check(RAND_bytes(octets_of(identity), identity.size()) == 1, "OpenSSL has randomness");
  identity[0] = kTicketMark;
  return key_to_accept(identity, kX25519);
}

// A node asks for none, because it would pass for a client with it.
void Keyring::ask_for_a_ticket(SSL* session, std::optional<SharedKey>& into) {
  if (SSL_get_certificate(session) == nullptr) SSL_set_ex_data(session, index_in_session(), &into);
}

void Keyring::keep_the_ticket(SSL* session, SharedKey ticket) {
  check(SSL_is_init_finished(session) == 1, "a ticket is kept only from a verified node");
  Keyring& keys = of(SSL_get_SSL_CTX(session));
  ticket.group = SSL_get_negotiated_group(session) == NID_X25519 ? &kX25519 : keys.best_group_;
  const std::lock_guard lock(keys.mutex_);
  keys.own_ = ticket;
  keys.expires_ =
      std::min(first_expiry(SSL_get0_verified_chain(session)), time(nullptr) + kTicketLifeSeconds);
}

// The caller's extension is empty. The server's has the identity and then the secret.
void Keyring::add_the_ticket_extension(SSL_CTX* context) {
  const auto write = [](SSL* session, unsigned, unsigned, const unsigned char** content,
                        size_t* bytes, X509*, size_t, int*, void*) -> int {
    if (SSL_is_server(session) == 0) return room_for_a_ticket(session) != nullptr;
    const auto ticket = of(SSL_get_SSL_CTX(session)).new_ticket();
    auto* copy = static_cast<std::byte*>(ticket ? OPENSSL_malloc(kTicketBytes) : nullptr);
    if (copy == nullptr) return 0;
    std::ranges::copy(view_of(ticket->secret), std::ranges::copy(ticket->identity, copy).out);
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
    if (room == nullptr || bytes != kTicketBytes) return 1;
    SharedKey& ticket = room->emplace(SharedKey{.secret = {.size = kSha256Bytes}});
    std::copy_n(content, ticket.identity.size(), octets_of(ticket.identity));
    std::copy_n(content + ticket.identity.size(), kSha256Bytes, octets_of(ticket.secret.bytes));
    return 1;
  };
  check(SSL_CTX_add_custom_ext(context, kTicketExtension,
                               SSL_EXT_CLIENT_HELLO | SSL_EXT_TLS1_3_ENCRYPTED_EXTENSIONS, write,
                               wipe, nullptr, read, nullptr) == 1,
        "OpenSSL takes an extension");
}

}  // namespace shardkeep

// The pre-shared keys with which two ends make a short handshake: one that has a fresh key exchange
// but no certificates (RFC 8446, psk_dhe_ke). A key's secret follows from its identity and the
// nodes' private key, so a node stores none:
//  - A node makes its own, whose identity says that the caller is a node.
//  - A client gets one, its ticket, in the full handshake with the first node that it verifies. It
//    serves for all nodes with the same private key, and says nothing about who the client is.
#pragma once

#include <mutex>

#include "io/crypto/openssl.h"
#include "io/crypto/records.h"

namespace shardkeep {

// A ticket travels among the server's encrypted extensions, which its signature covers. So a client
// has it a round trip sooner than a NewSessionTicket. The number is one of those for private use.
inline constexpr unsigned kTicketExtension = 0xff53;

struct SharedKey {
  // It is sent in the clear.
  struct Identity {
    std::array<std::byte, 16> issuer{};  // Names the private key, so that other nodes can decline.
    std::array<std::byte, 32> holder{};  // All zeros for a node, and random for a ticket.
  };

  // From the content of a server's extension.
  static std::optional<SharedKey> from_ticket(ByteView content);
  bool is_of_a_node() const { return identity.holder == Identity{}.holder; }

  Identity identity;
  TrafficSecret secret;
};

// It belongs to one loading of the files, so a ticket is dropped when the authorities are loaded
// again. Use it under an OpenSslUse. This class is thread-safe.
class Keyring {
 public:
  // `context` must have its authorities, and its certificate and key if any. It has a node's keys
  // only while it would accept its own certificate from a peer called `name`, so whoever has such a
  // key could have passed the check of certificates too.
  static void add_to(SSL_CTX* context, const char* name, std::shared_ptr<Keyring> given);
  static Keyring& of(const SSL_CTX* context);

  std::optional<SharedKey> key_to_offer();
  std::optional<SharedKey> key_to_accept(const SharedKey::Identity& identity);
  bool has_expired();
  // The ticket must come from a node that has been verified, and may be trusted until then.
  void keep(const SharedKey& ticket, time_t trusted_until);

  // Call it before OpenSSL's handshake with a node. If that turns out to be a full one, it fills
  // `ticket`, which proves nothing until the handshake has succeeded. Only then may it be kept.
  static void offer_a_key(SSL* session, std::optional<SharedKey>& ticket);
  static void keep_the_ticket(SSL* session, const SharedKey& ticket);
  // After a handshake, whether it was made with the key that only nodes have.
  static bool has_used_the_nodes_key(const SSL* session);

 private:
  static int find_key(SSL* session, const unsigned char* name, size_t bytes, SSL_SESSION** found);
  static void add_the_ticket_extension(SSL_CTX* context);
  std::optional<SharedKey> new_ticket();

  std::optional<TrafficSecret> nodes_secret_;
  std::mutex mutex_;  // Guards the two members below.
  std::optional<SharedKey> own_;
  time_t expires_ = 0;
};

}  // namespace shardkeep

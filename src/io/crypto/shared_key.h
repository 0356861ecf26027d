// The pre-shared keys with which a short handshake does without certificates. A key's secret
// follows from its identity and the nodes' private key, so a node stores none:
//  - A node makes its own, whose identity says that the caller is a node.
//  - A client gets one, its ticket, in the full handshake with the first node that it verifies. It
//    serves for all nodes with the same private key, and says nothing about who the client is.
#pragma once

#include <mutex>

#include "io/crypto/key_exchange.h"

namespace shardkeep {

struct SharedKey {
  using Identity = std::array<std::byte, 32>;  // It is sent in the clear.

  bool is_of_a_node() const;

  Identity identity{};
  TrafficSecret secret;
  const KeyGroup* group = nullptr;  // Of the key exchange that it is offered with.
};

// It belongs to an SSL_CTX, so a ticket is forgotten when the authorities are loaded again. Use it
// under an OpenSslUse. This class is thread-safe.
class Keyring {
 public:
  // `context` must have its authorities, and its certificate and key if any. It has a node's keys
  // only while it would accept its own certificate from a peer called `name`, so whoever has such a
  // key could have passed the check of certificates too. Without a group it has no keys.
  static void add_to(SSL_CTX* context, const char* name, const KeyGroup* best_group);
  static Keyring& of(const SSL_CTX* context);

  const SSL_CIPHER* suite() const { return suite_; }
  std::optional<SharedKey> key_to_offer();
  bool lacks_a_key() { return best_group_ != nullptr && !key_to_offer(); }
  // A node with another private key gets another secret, which the handshake then finds out.
  std::optional<SharedKey> key_to_accept(const SharedKey::Identity& identity,
                                         const KeyGroup& group);

  // Has a caller's full handshake fill `into`. That proves nothing until the handshake has
  // succeeded, and only then may it be kept.
  static void ask_for_a_ticket(SSL* session, std::optional<SharedKey>& into);
  static void keep_the_ticket(SSL* session, SharedKey ticket);

 private:
  static void add_the_ticket_extension(SSL_CTX* context);
  std::optional<SharedKey> new_ticket();

  const SSL_CIPHER* suite_ = nullptr;
  const KeyGroup* best_group_ = nullptr;
  std::optional<TrafficSecret> nodes_secret_;
  std::mutex mutex_;  // Guards the two members below.
  std::optional<SharedKey> own_;
  time_t expires_ = 0;
};

}  // namespace shardkeep

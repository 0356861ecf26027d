// Lets two nodes that have the same private key authenticate each other by a
// pre-shared key (RFC 8446, section 2.2), which is derived from it. They still make a
// fresh key exchange, but neither sends, parses or verifies a certificate. That is most of a
// handshake's cost, and in a large cluster most calls between nodes need a new connection.
#pragma once

#include <openssl/ssl.h>

namespace shardkeep {

// `context` must have its authorities, certificate and key. It offers and accepts the shared key
// only while it would accept its own certificate from a peer called `name`. So a caller that has
// the key could have passed the check of certificates too. With any other peer, or if the key
// cannot be exported, the handshake uses certificates.
void use_a_shared_key(SSL_CTX* context, const char* name);

// Call this before the handshake. Only a peer that must have that name may be offered the key.
void offer_the_shared_key(SSL* session);

}  // namespace shardkeep

// Lets a handshake use a pre-shared key (RFC 8446, section 2.2) in place of certificates. It still
// makes a fresh key exchange, but nobody sends, parses or verifies a certificate, which is most of
// a handshake's cost. There are two such keys, and both rest on the nodes' private key:
//  - Nodes that have the same private key derive a shared key from it.
//  - A client gets a ticket from the first node that it verifies. Only a node with the same private
//    key can open it, so it serves for the others. It says nothing about who the client is.
#pragma once

#include <openssl/ssl.h>

namespace shardkeep {

// `context` must have its authorities, certificate and key. It offers and accepts the shared key
// only while it would accept its own certificate from a peer called `name`. So a caller that has
// the key could have passed the check of certificates too. With any other peer, or if the key
// cannot be exported, the handshake uses certificates.
void use_a_shared_key(SSL_CTX* context, const char* name);
bool began_with_the_shared_key(const SSL* session);

// A ticket is kept in its context, so it is forgotten when the authorities are loaded again. It is
// offered only until the certificates that were verified for it expire.
void make_room_for_a_ticket(SSL_CTX* context);
// A server calls this after the handshake. If it returns true, SSL_do_handshake sends the ticket.
bool issue_a_ticket(SSL* session);
void keep_the_ticket(SSL* session);

// Call this before the handshake. Only a peer that must be a node may be offered a key.
void offer_a_key(SSL* session);

}  // namespace shardkeep

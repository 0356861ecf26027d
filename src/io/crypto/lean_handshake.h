// The usual handshakes of TLS 1.3, made without OpenSSL's general machinery. They offer no choice:
// a fresh exchange on P-256, AES-128-GCM, and no early data. OpenSSL can be the other end of
// either.
#pragma once

#include "io/crypto/handshake.h"

namespace shardkeep {

// Null unless the caller has a shared key, or could recognise a node's certificate.
std::unique_ptr<Handshake> call_leanly(Tls& tls, std::vector<std::byte>& output);
// Answers a lean caller that has a good shared key, and hands every other over to OpenSSL.
std::unique_ptr<Handshake> serve_leanly(Tls& tls, std::vector<std::byte>& output);

}  // namespace shardkeep

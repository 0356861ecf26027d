// One fresh key exchange of a short handshake, by OpenSSL's algorithms.
#pragma once

#include <vector>

#include "io/crypto/openssl.h"
#include "io/crypto/records.h"

namespace shardkeep {

// What TLS calls a named group.
struct KeyGroup {
  const char* name;
  uint16_t id;
  size_t callers_share_bytes;
  size_t servers_share_bytes;
  bool encapsulates;  // The server's share is an answer to the caller's, and not a key of its own.
};
inline constexpr KeyGroup kX25519{"X25519", 0x001d, 32, 32, false};
inline constexpr KeyGroup kX25519MlKem768{"X25519MLKEM768", 0x11ec, 1216, 1120, true};

// Use it under an OpenSslUse. A share that is not valid gives no secret.
class KeyExchange {
 public:
  explicit KeyExchange(const KeyGroup& group) : group_(group) {}

  // The caller's two steps. The second forgets the private key.
  std::vector<std::byte> offer();
  std::optional<TrafficSecret> conclude(ByteView servers_share);

  std::optional<TrafficSecret> answer(ByteView callers_share, std::vector<std::byte>& own_share);

 private:
  using Key = Owned<EVP_PKEY, EVP_PKEY_free>;
  Key public_key(ByteView share) const;

  const KeyGroup& group_;
  Key private_key_;
};

}  // namespace shardkeep

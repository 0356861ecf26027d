// The key schedule of TLS 1.3 with SHA-256 (RFC 8446, section 7.1), for short handshakes.
#pragma once

#include <string_view>

#include "io/crypto/openssl.h"
#include "io/crypto/records.h"

namespace shardkeep {

inline constexpr size_t kSha256Bytes = 32;

inline ByteView view_of(const TrafficSecret& secret) { return {secret.bytes.data(), secret.size}; }

// HMAC-SHA-256. Finding the algorithm costs OpenSSL several times as much as using it, so one of
// these signs many times. Use both classes under an OpenSslUse.
class Hmac {
 public:
  Hmac();
  TrafficSecret sign(ByteView key, ByteView text);

 private:
  Owned<EVP_MAC_CTX, EVP_MAC_CTX_free> context_;
};

class KeySchedule {
 public:
  // Begins with the early secret.
  explicit KeySchedule(const TrafficSecret& pre_shared);

  void add_to_transcript(ByteView message);

  // These depend on the transcript so far. The last two each move on to the next secret.
  TrafficSecret binder();
  TrafficSecret finished(const TrafficSecret& of_sender);
  TrafficSecrets handshake_secrets(const TrafficSecret& exchanged);
  TrafficSecrets application_secrets();

 private:
  using Hash = std::array<std::byte, kSha256Bytes>;

  Hash transcript_hash() const;
  TrafficSecret expand(const TrafficSecret& secret, std::string_view label, ByteView context);
  TrafficSecrets move_on(ByteView input, std::string_view of_caller, std::string_view of_server);

  Hmac hmac_;
  Owned<EVP_MD_CTX, EVP_MD_CTX_free> transcript_{EVP_MD_CTX_new()};
  Hash hash_of_nothing_{};
  TrafficSecret secret_;
};

}  // namespace shardkeep

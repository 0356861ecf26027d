// The secrets of a TLS 1.3 handshake with SHA-256 (RFC 8446, section 7.1).
#pragma once

#include <string_view>

#include "io/crypto/primitives.h"
#include "io/crypto/records.h"

namespace shardkeep {

// HKDF-Expand-Label, for at most one digest's worth.
void expand_label(ByteView secret, std::string_view label, ByteView context, ByteSpan into);

// Follows the handshake's messages, and goes through its three stages in order.
class KeySchedule {
 public:
  // Without a pre-shared key, `key` is empty.
  explicit KeySchedule(ByteView key);

  void add(ByteView message) { transcript_.add(message); }
  Digest transcript() const { return transcript_.digest(); }

  // Proves that the sender of a hello that begins so has the pre-shared key (section 4.2.11.2).
  Digest binder(ByteView hello) const;
  // After both hellos.
  TrafficSecrets for_the_handshake(ByteView exchanged);
  // The content of the Finished that would come next, from the end with that handshake secret.
  Digest finished(const TrafficSecret& sender) const;
  // After the server's Finished.
  TrafficSecrets for_the_data();

 private:
  TrafficSecret derive(std::string_view label, const Digest& transcript) const;
  void mix_in(ByteView key);

  TrafficSecret stage_;
  Sha256 transcript_;
};

}  // namespace shardkeep

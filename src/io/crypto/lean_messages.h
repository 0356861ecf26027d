// The messages of a lean handshake (RFC 8446, section 4). A hello is read by taking its few fields
// from their places, writing a hello with those, and comparing the two.
#pragma once

#include <optional>

#include "io/crypto/key_schedule.h"
#include "io/crypto/layout.h"
#include "io/crypto/shared_key.h"

namespace shardkeep::lean {

using Random = std::array<std::byte, 32>;
Random new_random();

// A hello as it is sent is one record, whose content counts for the transcript.
inline ByteView content_of(ByteView record) { return record.subspan(kRecordHeaderBytes); }

struct CallersHello {
  // Gives nothing unless it has the size of one that offers a shared key. Trust it only if
  // `record` gives the same bytes again.
  static std::optional<CallersHello> in(ByteView record);
  // It ends with the proof that the caller has the key, if it offers one.
  ByteString record(const KeySchedule& keys) const;

  Random random{};
  PublicKey share{};
  std::optional<SharedKey::Identity> identity;
};

struct ServersHello {
  static std::optional<ServersHello> in(ByteView record);
  ByteString record() const;

  Random random{};
  PublicKey share{};
  bool takes_the_key = false;
};

// With its type and size in front.
ByteString message(uint8_t type, ByteView content);
void append_sealed(const TrafficSecret& secret, ByteView messages, ByteString& output);
bool equal_in_constant_time(ByteView one, ByteView other);

// Collects one record from input that arrives in any pieces, and takes no byte beyond its end.
class RecordCollector {
 public:
  // Whether it now has a whole record, or a header that no lean end sends.
  bool fill(ByteSpan& input);
  ByteString take() { return std::exchange(bytes_, {}); }

 private:
  ByteString bytes_;
};

// The content of a protected record of the handshake, or nothing if it is none or is forged.
std::optional<ByteView> open_in_place(RecordCipher& opener, ByteSpan record);

}  // namespace shardkeep::lean

// Writes one record to n slots, any n (the first half of R2).
#pragma once

#include <functional>

#include "core/flow/flow.h"
#include "core/flow/slots.h"

namespace shardkeep {

// How many fragments a record aims for, and how many will do when the other slots do not answer.
struct Spread {
  int target = 0;
  int least = 0;

  // Repair would add what a quota has refused, so at its quota a record gets all or nothing.
  int needed_on(const Slots& slots) const { return slots.is_at_quota() ? target : least; }
};

Spread critical_spread(const wire::Code& code);
Spread bulk_spread(const wire::Code& code);

struct Scattered {
  SlotMask held;
  SlotMask sent;  // These may have a fragment, although only those that hold one have said so.
  uint64_t block_checksum = 0;  // The header went out with this: it is a by-product of encoding.
  // If set, the record was not stored, because a slot has promised a higher ballot.
  std::optional<wire::Vote> refusal;
};

// Sends to the first healthy slots, and gives the next slot its own fragment whenever one is late.
// With too few slots it keeps trying until it is cancelled. `slots` and `block` must outlive it.
[[nodiscard]] Pending scatter(Slots& slots, Flow& flow, const wire::RecordHeader& header,
                              ByteView block, Spread spread,
                              std::function<void(const Scattered&)> done);

}  // namespace shardkeep

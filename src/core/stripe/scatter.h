// Writes a record to n slots, any n (the first half of R2). Small ones go to the same n together.
#pragma once

#include <functional>

#include "core/flow/flow.h"
#include "core/flow/slots.h"
#include "core/stripe/cargo.h"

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
  std::vector<uint64_t> block_checksums;  // The headers went out with these.
  // A slot is full, and may have room for some of the records. So each is to be scattered by
  // itself.
  bool must_go_alone = false;
  // If set, nothing was stored, because a slot has promised a higher ballot.
  std::optional<wire::Vote> refusal;
};

// Whether a block of this size can be scattered together with those before it.
bool can_join(size_t block_bytes, size_t records_before, size_t bytes_before,
              const wire::Code& code);

// Sends to the first healthy slots, and gives the next slot its own fragment whenever one is late.
// With too few slots it keeps trying until it is cancelled. `slots` and the blocks must outlive it.
[[nodiscard]] Pending scatter(Slots& slots, Flow& flow, std::vector<RecordToWrite> records,
                              Spread spread, std::function<void(const Scattered&)> done);

}  // namespace shardkeep

// The form in which a manifest is stored and sent. A session's extents lie on much the same nodes,
// so each holder and each rack's label is spelt out only once.
//
// Holders are taken in order: those of the extents and then of the successors, and within a slot
// the holder, the incoming one and the parked ones. Those that have a `node` are numbered from 1. A
// holder with only `repeats` is the one of that number. One that has a `node` too has that one's
// rack. So a manifest that was never packed, as release 0.2.0 stored them, unpacks as itself.
#pragma once

#include "wire/log.pb.h"

namespace shardkeep {

template <typename Visit>
void for_each_holder(wire::Extent& extent, const Visit& visit) {
  for (wire::Slot& slot : *extent.mutable_slots()) {
    if (slot.has_holder()) visit(*slot.mutable_holder());
    if (slot.has_incoming()) visit(*slot.mutable_incoming());
    for (wire::Holder& parked : *slot.mutable_parked()) visit(parked);
  }
}

// The manifest must be well formed.
void pack(wire::Manifest& manifest);
// Leaves a `repeats` in place that it cannot follow. The manifest is then not well formed.
void unpack(wire::Manifest& manifest);

// What an extent adds to its manifest at most.
struct ExtentSize {
  uint64_t id = 0;
  uint32_t bytes = 0;
  uint16_t slots = 0;
  bool is_sealed = false;
};

// The unpacked size, if no label were longer than "rack-07". Limits apply to this, so that how long
// a session can get depends neither on the labels nor on how well it packs.
size_t nominal_bytes(const wire::Manifest& manifest);

}  // namespace shardkeep

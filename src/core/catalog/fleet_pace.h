// Delays that grow with the number of members, or with the damage. One event can send every node to
// etcd at the same instant, and etcd is no faster in a larger cluster (journal/fleet.md).
#pragma once

#include "base/runtime.h"

namespace shardkeep {

// How long a read takes when all nodes read at once. A shorter silence is no sign of failure.
inline Duration read_time_under_load(size_t members) { return 16us * members; }

// How long to collect failures before asking etcd about them, as every other node will.
inline Duration failure_batch_delay(size_t members) { return 400us * members; }

// The time to allow etcd for one damaged session. It takes four writes: to reserve an extent, to
// seal the old one, and to begin and end the moves of its slots.
inline constexpr Duration kCatalogTimePerSession = 1350us;

// A session's place within a period. Owners and stewards compute the same one. Dividing first keeps
// a false number of members from overflowing it.
inline Duration place_within(Duration period, uint64_t session_id) {
  return period / 1024 * static_cast<int64_t>(session_id % 1024);
}

// How much longer an owner waits before it rolls away from a silent node. It cannot know how many
// others have lost a node too, so it allows for the design's case, in which three racks of 200
// fail, which damages three sessions for each member.
inline Duration owners_stagger(size_t members, uint64_t session_id) {
  return place_within(3 * kCatalogTimePerSession * static_cast<int64_t>(members), session_id);
}

// How long a steward leaves a roll to the session's owner. If they race, etcd does the work twice,
// and an owner that learns of a roll from a refusal has kept a call waiting.
inline Duration owners_head_start(size_t members) { return 500us * members; }

}  // namespace shardkeep

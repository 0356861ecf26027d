// Delays that grow with the number of members, or with the damage. One event can send every node to
// etcd at the same instant, and etcd is no faster in a larger cluster
// (journal/decisions/repair/fleet.md).
#pragma once

#include "base/runtime.h"
#include "core/catalog/tuning.h"

namespace shardkeep {

// How long a read takes when all nodes read at once. A shorter silence is no sign of failure.
inline Duration read_time_under_load(size_t members) { return 16us * members; }

// How long to collect failures before asking etcd about them, as every other node will.
inline Duration failure_batch_delay(size_t members) { return 400us * members; }

// The mean pause between a node's probes of etcd (write_probe.h).
inline Duration write_probe_pause(size_t members) {
  return kWriteProbePause + kWriteProbePausePerMember * static_cast<int64_t>(members);
}

// The time to allow etcd for one write. It is nearly twice what seven members were measured to
// take.
inline constexpr Duration kCatalogTimePerWrite = 340us;
// A damaged session is repaired with three writes: to reserve an extent, to seal the old one and
// begin the moves of its slots, and to end those moves.
inline constexpr int kWritesPerRepair = 3;

// Once each steward has this many damaged sessions, their changes share transactions (clerks.h).
// etcd then takes at least this many times as many changes.
inline constexpr int kSessionsForGroups = 32;
inline constexpr int kSpeedupOfGroups = 5;

// A session's place within a period. Owners and stewards compute the same one. Dividing first keeps
// a false number of members from overflowing it.
inline Duration place_within(Duration period, uint64_t session_id) {
  return period / 1024 * static_cast<int64_t>(session_id % 1024);
}

// How much longer an owner waits before it rolls away from a silent node. It cannot know how many
// others have lost a node too, so it allows for the design's case, in which three racks of 200
// fail, which damages three sessions for each member. The first quarter is for stewards to hear of
// the failure and get ahead, because an owner and a steward that roll at the same time make etcd do
// the work twice.
inline Duration owners_stagger(size_t members, uint64_t session_id) {
  const auto sessions = 3 * static_cast<int64_t>(members);
  // An owner's seal cannot begin the moves, so that takes one more write.
  const Duration period = sessions * (kWritesPerRepair + 1) * kCatalogTimePerWrite;
  return period / 4 + place_within(period, session_id);
}

}  // namespace shardkeep

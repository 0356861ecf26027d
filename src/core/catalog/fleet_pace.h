// One event sends every node to etcd at the same instant, and etcd is no faster in a larger fleet.
// So these times grow with the number of members: journal/fleet.md has the reasons for the figures.
#pragma once

#include "base/runtime.h"

namespace shardkeep {

// What a read takes when all nodes read at once. Silence that is shorter says nothing.
inline Duration read_time_under_load(size_t members) { return 16us * members; }

// How long to gather news of failures before asking etcd about them, as every other node will.
inline Duration failure_batch_delay(size_t members) { return 400us * members; }

// A session's place within the time in which etcd can change the manifests that a few lost racks
// touch.
inline Duration catalog_stagger(size_t members, uint64_t session_id) {
  return Duration(session_id % (Duration(7ms * members).count() + 1));
}

// For how long a steward leaves a roll to the session's owner. If they race, etcd works twice; and
// an owner that learns of a roll from a refusal has kept a call waiting.
inline Duration owners_head_start(size_t members) { return 1ms * members; }

}  // namespace shardkeep

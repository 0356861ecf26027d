// Delays that grow with the number of members. One event can send every node to etcd at the same
// instant, and etcd is no faster in a larger cluster. journal/fleet.md explains the figures.
#pragma once

#include "base/runtime.h"

namespace shardkeep {

// How long a read takes when all nodes read at once. A shorter silence is no sign of failure.
inline Duration read_time_under_load(size_t members) { return 16us * members; }

// How long to collect failures before asking etcd about them, as every other node will.
inline Duration failure_batch_delay(size_t members) { return 400us * members; }

// Spreads sessions over the time that etcd needs to change all manifests that a few lost racks
// touch.
inline Duration catalog_stagger(size_t members, uint64_t session_id) {
  return Duration(session_id % (Duration(7ms * members).count() + 1));
}

// How long a steward leaves a roll to the session's owner. A race doubles etcd's work, and an owner
// that learns of a roll from a refusal has already delayed a call.
inline Duration owners_head_start(size_t members) { return 1ms * members; }

}  // namespace shardkeep

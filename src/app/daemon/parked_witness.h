// With kernel.shm_rmid_forced, a witness's segment ends with its process. So a node that stops
// there parks the witness in a System V message queue, which is as private and lasts as long as a
// segment otherwise does. Every start takes it out before the arena changes, so it vouches only
// once (R4).
#pragma once

#include <cstdint>
#include <optional>

#include "core/store/witness.h"

namespace shardkeep {

bool are_segments_removed_at_exit();

// `arena` tells this user's arenas apart. The caller has its lock.
void park_witness(uint64_t arena, const Witness& witness);
std::optional<Witness> take_parked_witness(uint64_t arena);

}  // namespace shardkeep

// A session's generation and its owner's label, which are kept in its mark (R22).
//
// A session's first generation is a revision of etcd at which its name was free, shifted left, and
// each resume adds one. So a later session of that name starts above all of them.
#pragma once

#include <cstdint>

#include "wire/log.pb.h"

namespace shardkeep {

// That leaves a million resumes for each revision, and 27 years at 10,000 revisions a second.
inline constexpr int kGenerationsPerRevisionBits = 20;
// A recovery that may have lost resumes skips so many generations.
inline constexpr uint64_t kGenerationsSkipped = uint64_t{1} << 18;
inline constexpr int kMaxWinners = 6;
inline constexpr size_t kMaxOwnershipBytes = 320;
inline constexpr int kLabelsPerSearch = 1000;

uint64_t first_generation_at(int64_t revision);
// `mark` is of the manifest's open extent.
uint64_t generation_of(const wire::Manifest& manifest, const wire::Mark& mark);
// For a manifest whose open extent a recovery has just begun.
void skip_generations(wire::Manifest& manifest);

bool is_well_formed(const wire::Ownership& ownership);

}  // namespace shardkeep

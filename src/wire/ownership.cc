#include "wire/ownership.h"

#include <algorithm>

#include "shardkeep/types.h"
#include "wire/extent.h"

namespace shardkeep {

uint64_t first_generation_at(int64_t revision) {
  constexpr int64_t kLastRevision = kMaxGeneration >> kGenerationsPerRevisionBits;
  return std::clamp<int64_t>(revision, 1, kLastRevision) << kGenerationsPerRevisionBits;
}

// A session that an earlier release has stored has generation 1.
uint64_t generation_of(const wire::Manifest& manifest, const wire::Mark& mark) {
  return std::clamp<uint64_t>(std::max(manifest.least_generation(), mark.ownership().generation()),
                              1, kMaxGeneration);
}

void skip_generations(wire::Manifest& manifest) {
  const uint64_t skipped = generation_of(manifest, open_extent(manifest).mark());
  manifest.mutable_extents()->rbegin()->mutable_mark()->mutable_ownership()->set_generation(
      std::min(skipped + kGenerationsSkipped, kMaxGeneration));
}

bool is_well_formed(const wire::Ownership& ownership) {
  return ownership.generation() <= kMaxGeneration && ownership.label().size() <= kMaxOwnerBytes &&
         ownership.winners_size() <= kMaxWinners && ownership.ByteSizeLong() <= kMaxOwnershipBytes;
}

}  // namespace shardkeep

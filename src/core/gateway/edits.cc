#include "core/gateway/edits.h"

#include <algorithm>

#include "core/paxos/roll.h"
#include "core/paxos/snapshots.h"
#include "wire/extent.h"
#include "wire/ownership.h"

namespace shardkeep {
namespace {

using EditAction = Manifests::EditAction;

}  // namespace

bool lacks_successor(const wire::Manifest& manifest, const wire::Prepare& prepare) {
  if (open_extent(manifest).position() + 1 != prepare.position()) return false;
  if (prepare.has_recovery())
    return open_extent(manifest).id() == prepare.recovery().extent() && !has_vanished(manifest);
  const auto reserved = static_cast<uint32_t>(manifest.successors_size());
  return reserved <= prepare.known_successors() && reserved < kMaxSuccessors;
}

// A recovery's extent is opened at once, so nobody can have entered it and it needs no reservation.
EditAction add_to(wire::Manifest& manifest, const wire::Prepare& prepare,
                  const wire::Extent& successor) {
  if (!lacks_successor(manifest, prepare)) return EditAction::kLeave;
  if (prepare.has_recovery()) {
    // The new extent's slots have been told of this very cut, so another needs another placement.
    if (wire::Roll cut = prepare.recovery(); keep_what_was_chosen(manifest, cut))
      return EditAction::kLeave;
    const bool may_lose_resumes = !prepare.recovery().is_exact() || awaits_recovery(manifest);
    apply_roll(manifest, prepare.recovery().final_mark(), successor);
    if (may_lose_resumes) skip_generations(manifest);
    count_a_recovery(manifest, prepare.recovery());
    return EditAction::kSwap;
  }
  *manifest.add_successors() = successor;
  return EditAction::kSwapQuietly;  // The seal follows, and is announced.
}

EditAction seal_in(wire::Manifest& manifest, const wire::Seal& seal) {
  if (!seal_reserved(manifest, seal.roll())) return EditAction::kLeave;
  if (seal.recovers()) count_a_recovery(manifest, seal.roll());
  return EditAction::kSwap;
}

EditAction drop_from(wire::Manifest& manifest, const wire::Drop& drop) {
  if (manifest.recoveries() != drop.recoveries()) return EditAction::kLeave;
  if (manifest.has_forkable()) {
    const auto may_go = [&](uint64_t extent) { return may_drop_extent(manifest, extent); };
    if (!drop.has_at() || drop.at().position() > open_extent(manifest).position() ||
        !std::ranges::all_of(drop.extents(), may_go)) {
      return EditAction::kLeave;
    }
    raise_horizon(manifest, drop.at(), drop.recoveries());
  }
  auto& extents = *manifest.mutable_extents();
  const int before = extents.size();
  for (int i = extents.size() - 2; i >= 0; --i) {
    if (std::ranges::count(drop.extents(), extents[i].id()) > 0) extents.DeleteSubrange(i, 1);
  }
  return extents.size() < before ? EditAction::kSwap : EditAction::kLeave;
}

}  // namespace shardkeep

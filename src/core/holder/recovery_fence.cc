#include "core/holder/recovery_fence.h"

#include "core/holder/tuning.h"
#include "wire/extent.h"

namespace shardkeep {
namespace {

const wire::Manifest* manifest_if_recovered(const ManifestCache& cache, const std::string& name) {
  const ManifestRead* read = cache.find(name);
  return read && read->manifest && read->manifest->recoveries() > 0 ? &*read->manifest : nullptr;
}

// Whether the log has gone past the holding's extent, or has taken another in its place.
bool is_left_behind(ExtentId extent, const wire::StoredHolding& state,
                    const wire::Manifest& manifest) {
  const wire::Extent& open = open_extent(manifest);
  return state.session_id() == manifest.id() && state.position() <= open.position() &&
         raw(extent) != open.id();
}

}  // namespace

// A closed mark already says that the log has moved on, and where to.
bool has_a_vote_to_end(ExtentId extent, const wire::StoredHolding& state,
                       const wire::Manifest& manifest) {
  return manifest.recoveries() > 0 && !state.vote().ended() && !state.vote().mark().closed() &&
         is_left_behind(extent, state, manifest);
}

RecoveryFence::RecoveryFence(Runtime runtime, Storage& store, ManifestCache& cache)
    : runtime_(runtime),
      store_(store),
      cache_(cache),
      subscription_(cache.on_change([this](const std::string& session) {
        if (!manifest_if_recovered(cache_, session)) return;
        recovered_.insert(session);
        end_votes_after({});
      })) {}

void RecoveryFence::end_votes_after(Duration pause) {
  step_ = runtime_.clock.after(pause, [this] {
    std::erase_if(recovered_, [this](const std::string& name) { return end_votes_of(name); });
    if (!recovered_.empty()) end_votes_after(kGcIdlePause);
  });
}

// A forced recovery seals an extent without a closed mark on its slots. If they went on voting, old
// handles would stay in that extent, and so would new ones after a restore of etcd. The end of a
// vote is therefore stored in the arena. Returns false if there was no memory for that.
bool RecoveryFence::end_votes_of(const std::string& session) {
  const wire::Manifest* manifest = manifest_if_recovered(cache_, session);
  const auto held = store_.sessions().find(session);
  if (!manifest || held == store_.sessions().end()) return true;
  bool stored = true;
  for (const HoldingKey key : held->second) {
    const wire::StoredHolding& state = store_.find(key)->state;
    if (!has_a_vote_to_end(key.extent, state, *manifest)) continue;
    wire::Vote vote = state.vote();
    vote.set_ended(true);
    stored &= store_.set_vote(key, vote);
  }
  return stored;
}

}  // namespace shardkeep

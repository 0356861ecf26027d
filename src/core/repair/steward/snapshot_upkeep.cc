#include "core/repair/steward/snapshot_upkeep.h"

#include "core/paxos/snapshots.h"
#include "core/placement/room.h"
#include "core/repair/detect/retired_recovery.h"
#include "core/repair/tuning.h"

namespace shardkeep::repair {

void SnapshotUpkeep::on_scan(const wire::Manifest& manifest, const wire::Mark& mark,
                             LogEndState end, const BlockTable& blocks, PassSchedule& schedule) {
  if (!has_something_to_remove(manifest)) {
    sweeps_ = nullptr;
  } else if (!sweeps_) {
    sweep_regularly(manifest.name());
  }
  if (end == LogEndState::kLost && is_retired(manifest) && !recovering_)
    recovering_ = recover_retired(ctx_, manifest.name(), [this] { recovering_ = nullptr; });
  if (end != LogEndState::kKnown) return;

  const wire::Moment now = moment_of(open_extent(manifest).position(), mark);
  const wire::Forkable& forkable = manifest.forkable();
  if (!blocks.has_superseded_records() || forkable.spares() || forkable.retired() ||
      !precedes(forkable.horizon(), now)) {
    return superseded_since_.reset();
  }
  const Time due =
      (superseded_since_ = superseded_since_.value_or(ctx_.now())).value() + kHorizonRaisedAfter;
  const bool is_much = blocks.superseded_bytes() >=
                       std::max(blocks.bytes() / kHorizonRaisedAtOneIn, kLeastBytesWorthAHorizon);
  const bool is_full = !has_room(ctx_.store.free_bytes(), ctx_.membership.self().capacity_bytes());
  if (due > ctx_.now() && !is_much && !is_full) return schedule.pass_by(due);
  superseded_since_.reset();
  schedule.pass_by(ctx_.now() + kHorizonRetriedAfter);
  if (!raising_) raise_horizon_to(now, manifest);
}

// Whoever drops a snapshot, or removes a fork, sweeps at once. This makes up for its death.
void SnapshotUpkeep::sweep_regularly(const std::string& session) {
  sweeps_ = ctx_.runtime.clock.after(ctx_.runtime.random.around(kSnapshotSweepPeriod), [=, this] {
    ctx_.manifests.sweeper().sweep_soon(session, /*checks_forks=*/true);
    ctx_.cache.refresh({session});
    sweep_regularly(session);
  });
}

// Only the steward frees, so the other holders need not hear of it. The new manifest brings a pass.
void SnapshotUpkeep::raise_horizon_to(const wire::Moment& moment, const wire::Manifest& manifest) {
  const auto edit = [moment, recoveries = manifest.recoveries()](wire::Manifest& latest) {
    return raise_horizon(latest, moment, recoveries) ? Manifests::EditAction::kSwapQuietly
                                                     : Manifests::EditAction::kLeave;
  };
  const auto on_outcome = [this, session = manifest.name()](const auto& outcome) {
    const Pending finished = std::move(raising_);
    if (outcome && outcome->applied) ctx_.runtime.counters.add("snapshots.horizons_raised");
    if (outcome) ctx_.cache.learn(session, outcome->now);
  };
  raising_ = ctx_.manifests.update(manifest.name(), SessionId{manifest.id()}, edit,
                                   Urgency::kBackground, on_outcome);
}

}  // namespace shardkeep::repair

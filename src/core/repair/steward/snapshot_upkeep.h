// What a steward does for a forkable session beside repairing it: it raises the horizon (F2), sees
// that dropped snapshots go (F3), and recovers a retired session whose end is lost (F4).
#pragma once

#include "core/repair/scan/log_summary.h"
#include "core/repair/steward/condition.h"
#include "core/repair/steward/pass_schedule.h"

namespace shardkeep::repair {

class SnapshotUpkeep {
 public:
  explicit SnapshotUpkeep(RepairContext& ctx) : ctx_(ctx) {}

  void on_scan(const wire::Manifest& manifest, const wire::Mark& mark, LogEndState end,
               const BlockTable& blocks, PassSchedule& schedule);

 private:
  void sweep_regularly(const std::string& session);
  void raise_horizon_to(const wire::Moment& moment, const wire::Manifest& manifest);

  RepairContext& ctx_;
  std::optional<Time> superseded_since_;  // Records that only the horizon keeps.
  Pending sweeps_;
  Pending raising_;
  Pending recovering_;
};

}  // namespace shardkeep::repair

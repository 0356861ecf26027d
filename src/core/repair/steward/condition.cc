#include "core/repair/steward/condition.h"

#include <algorithm>

#include "base/check.h"

namespace shardkeep::repair {
namespace {

constexpr const char* kEndLost =
    "most nodes of its open extent lost their memory or their votes, so the end of its log is "
    "unknown: open it with `salvage`, `shardkeep recover` it, or delete it";
constexpr const char* kEndUnreachable =
    "most nodes of its open extent do not answer: bring them back";
constexpr const char* kBlind =
    "some of its nodes are up, but do not answer its steward: check the network between them";

}  // namespace

bool SessionCondition::may_be_blind(const ScanFindings& found) const {
  if (found.end == LogEndState::kLost || !found.misses_live_holders) return false;
  if (found.end == LogEndState::kUnreachable) return found.has_a_majority;
  return found.untraced_blocks + found.blocks.lost > lost_blocks_.value_or(0);
}

void SessionCondition::on_scan(const ScanFindings& found, const RepairPlan& plan) {
  check(found.changes <= changes_, "a scan vouches for no change that is still to come");
  const bool is_blind = may_be_blind(found);
  end_ = found.end;
  end_sought_in_ = found.open;
  if (found.is_full) on_full_scan(found, plan);
  // A scan that could not see every block has found no work for those, and vouches for nothing.
  if (end_ != LogEndState::kKnown || is_blind) changes_repaired_ = 0;
  if (is_blind) {
    changes_scanned_ = 0;
    is_busy_ = true;
    if (found.is_steward_handicapped) obstacle_ = kBlind;
  } else if (end_ != LogEndState::kKnown) {
    on_unknown_end(found);
  } else {
    blocks_ = found.blocks;
    lost_blocks_ = found.blocks.lost + (found.may_lack_records ? found.untraced_blocks : 0);
  }
  check(changes_repaired_ <= changes_scanned_, "no session counts as repaired without a scan");
}

void SessionCondition::on_full_scan(const ScanFindings& found, const RepairPlan& plan) {
  blocks_ = {};
  bytes_left_ = plan.bytes_left;
  is_busy_ = plan.has_work || plan.unsure;
  is_waiting_ = plan.grace_ends.has_value();
  is_crowded_ = plan.is_crowded || found.is_crowded;
  nodes_with_remains_.assign(plan.nodes_with_remains.begin(), plan.nodes_with_remains.end());
  if (!plan.has_work || !plan.blocked_reason.empty()) obstacle_ = plan.blocked_reason;
  changes_scanned_ = found.changes;
  // A pass that waits for a node, or has nowhere to put fragments, has no work either.
  const bool is_held_up =
      is_waiting_ || (!plan.blocked_reason.empty() && found.blocks.degraded > 0);
  if (!is_busy_ && !is_held_up) changes_repaired_ = found.changes;
  if (plan.unsure) changes_repaired_ = 0;
}

void SessionCondition::on_unknown_end(const ScanFindings& found) {
  const bool is_lost = end_ == LogEndState::kLost;
  obstacle_ = is_lost ? kEndLost : kEndUnreachable;
  // The length may never have been known here. Report at least one block, so that the alarm fires.
  if (is_lost || found.has_lost_most_voters)
    lost_blocks_ = std::max({found.length, lost_blocks_.value_or(0), 1U});
}

}  // namespace shardkeep::repair

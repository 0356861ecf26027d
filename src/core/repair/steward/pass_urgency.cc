// The part of a pass that decides what goes first, and what may wait.
#include <algorithm>

#include "core/catalog/fleet_pace.h"
#include "core/paxos/mark.h"
#include "core/placement/room.h"
#include "core/repair/context/stewardship.h"
#include "core/repair/steward/repair_pass.h"
#include "core/repair/tuning.h"

namespace shardkeep::repair {

void RepairPass::act() {
  if (takes_its_turn_to_warm()) {
    ctx_.runtime.counters.add("repair.cold_rolls");
    return roll_now();
  }
  Situation now = situation();
  now.helper_could_roll = could_helper_roll();
  now.roll_may_wait = plan_.roll && ctx_.gives_way() && has_margin();
  // A session that has been without margin does not wait, even after spare slots have restored it.
  if (plan_.roll && !has_margin()) repair_state_.rolls.gentle_roll_at(began_);
  const Time due = std::max(schedule_.turn(), now.roll_may_wait ? gentle_roll_time() : began_);
  const bool lacks_fragments = scan_->summary().blocks.counts().degraded > 0;
  // Two sessions of one steward make a queue, but no crowd. Spare fragments are trimmed only late.
  const bool is_in_a_crowd = ctx_.cache.open_slots() >= kSessionsWorthKeepingSlots &&
                             ctx_.pace.have_damaged_waited_since(began_ - kCrowdLastsFor);
  now.spares_go_first =
      lacks_fragments && may_use_spares() && (is_in_a_crowd || due > ctx_.now() + kWaitWorthSpares);
  now.others_go_first = !lacks_fragments && ctx_.pace.are_damaged_waiting() &&
                        has_votes_to_spare() && repair_state_.rolls.may_give_way();
  take(after_scan(now, plan_));
}

// If all sessions rolled at the news of a failure, every node would be busy with that at the same
// time. The margin is that of this very scan, and a further failure brings another at once.
void RepairPass::roll_gently() {
  const Time due = gentle_roll_time();
  if (due <= ctx_.now()) return roll_now();
  hand_over();
  resume_at(due);
}

Time RepairPass::gentle_roll_time() {
  return repair_state_.rolls.gentle_roll_at(
      began_ + place_within(kGentleRollPeriod, raw(repair_state_.session)));
}

// Nobody chooses a spare slot for its room. So a holder that has come back empty is refilled
// instead, and new holders are sought if this node, as a sample of the others, is full.
bool RepairPass::may_use_spares() const {
  return !ctx_.settings().paused() && repair_state_.changes_put_on_spares != changes_ &&
         !scan_->silent().empty() &&
         has_room(ctx_.store.free_bytes(), ctx_.membership.self().capacity_bytes());
}

// That needs no write to etcd. The next pass follows at once, whatever comes of it, and changes the
// manifest or waits for that.
void RepairPass::use_spares() {
  ctx_.runtime.counters.add("repair.spares_first");
  repair_state_.changes_put_on_spares = changes_;
  uses_spares_ = true;
  ctx_.pace.on_wait();
  schedule_.full_pass_by(ctx_.now());
  plan_without_catalog();
}

// Whether a further rack may fail, and the owner can write meanwhile.
bool RepairPass::has_margin() const { return !is_urgent() && has_votes_to_spare(); }

bool RepairPass::is_urgent() const {
  const BlockCounts& counts = scan_->summary().blocks.counts();
  return counts.by_margin[0] > 0 || counts.header_margin <= 0;
}

bool RepairPass::has_votes_to_spare() const {
  const wire::Extent& open = open_extent(scan_->view().manifest());
  const auto to_write = static_cast<int>(open.code().k() + open.code().tolerance());
  const int votes = votes_of(open, ctx_.membership);
  return votes >= to_write && vote_margin_of(open, ctx_.membership) > 0 &&
         scan_->view().manifest().successors().empty();
}

// Whether the vote would outlast as many further racks as the cluster tolerates.
bool RepairPass::may_pause_its_roll() const {
  const wire::Extent& open = open_extent(scan_->view().manifest());
  return has_votes_to_spare() &&
         std::cmp_greater_equal(vote_margin_of(open, ctx_.membership), open.code().tolerance());
}

void RepairPass::pay_for(double rounds) {
  if (scan_->is_full()) ctx_.pace.pay_for(scan_->view().manifest(), rounds, is_urgent());
}

// The return of a zone lets all sessions spread at once, and none is in a hurry.
bool RepairPass::may_spread_now() {
  SpreadPace& spreading = repair_state_.spreading;
  if (spreading.is_due(ctx_.now()) && !spreading.has_a_place())
    spreading.set_place(ctx_.pace.book_tidying());
  return spreading.is_due(ctx_.now());
}

// A cold extent lacks only slack, so it is not worth a crowded zone, nor an alarm (R28).
bool RepairPass::takes_its_turn_to_warm() {
  if (!scan_->is_full() || !std::exchange(repair_state_.may_roll_cold_extent, false)) return false;
  return !plan_.roll && scan_->end() == LogEndState::kKnown && repair_state_.rolls.may_roll() &&
         votes_by_kind(open_extent(scan_->view().manifest()), ctx_.membership).cold > 0 &&
         ctx_.health.has_racks_for_an_extent(/*may_crowd_a_zone=*/plan_.is_crowded);
}

}  // namespace shardkeep::repair

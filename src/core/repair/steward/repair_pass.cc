#include "core/repair/steward/repair_pass.h"

#include <algorithm>

#include "core/catalog/fleet_pace.h"
#include "core/paxos/mark.h"
#include "core/repair/context/stewardship.h"
#include "core/repair/context/time_to_live.h"
#include "core/repair/rebuild/balance.h"
#include "core/repair/rebuild/helpers.h"
#include "core/repair/rebuild/manifest_changes.h"
#include "core/repair/rebuild/notices.h"
#include "core/repair/rebuild/trim.h"
#include "core/repair/rebuild/zones.h"
#include "core/repair/tuning.h"

namespace shardkeep::repair {
namespace {

constexpr const char* kEndLost =
    "most nodes of its open extent lost their memory or their votes, so the end of its log is "
    "unknown: open it with `salvage`, `shardkeep recover` it, or delete it";
constexpr const char* kEndUnreachable =
    "most nodes of its open extent do not answer: bring them back";
constexpr const char* kUnrevived =
    "it is on its nodes' disks, and its revival needs etcd and racks with room for a new extent";
constexpr const char* kBlind =
    "some of its nodes are up, but do not answer its steward: check the network between them";
constexpr const char* kNodesFull = "nodes are too full to take its fragments: free or add memory";
constexpr const char* kRollsInVain =
    "each new extent has to be left again at once: check the network between the nodes";
constexpr const char* kNoProgress =
    "nodes keep failing to rebuild its fragments: check the network between them";

Error no_answer_from_etcd() { return {ErrorCode::kUnavailable, "etcd does not answer"}; }

// Whether no majority can form without nodes that are gone for good, or have been down for longer
// than any grace. A node that has most members as down may be the one that is cut off, so it goes
// only by the former.
bool has_lost_most_voters(const RepairContext& ctx, const wire::Extent& open) {
  if (!may_regain_a_majority(open, ctx.membership)) return true;
  const auto may_vote_soon = [&](const wire::Slot& slot) {
    const KnownMember* known = ctx.membership.find(NodeId{slot.holder().node()});
    return known && known->member().incarnation() == slot.holder().incarnation() &&
           ctx.now() - ctx.health.down_since(known->id()).value_or(ctx.now()) <
               kGraceAfterCleanStop;
  };
  if (std::ranges::count_if(open.slots(), may_vote_soon) >= majority_of(open)) return false;
  int more_up_than_down = 0;
  for (const auto& [name, known] : ctx.membership.member_list().by_name()) {
    if (!known.replaced) more_up_than_down += known.up ? 1 : -1;
  }
  return more_up_than_down > 0;
}

}  // namespace

RepairPass::RepairPass(RepairContext& ctx, SessionRepairState& repair_state,
                       const ManifestRead& read, std::function<void()> on_tasks,
                       std::function<void()> done)
    : ctx_(ctx),
      repair_state_(repair_state),
      schedule_(repair_state.schedule),
      began_(ctx.now()),
      changes_(repair_state.changes),
      news_(repair_state.news),
      on_tasks_(std::move(on_tasks)),
      done_(std::move(done)) {
  const Time now = began_;
  const bool full = schedule_.begin_pass(now);
  const bool settle =
      repair_state.orphans_since && now - *repair_state.orphans_since >= kOrphanGrace;
  if (settle) ctx.runtime.counters.add("repair.settles");
  repair_state.busy |= full && repair_state.changes_repaired < changes_;
  scan_.emplace(ctx, repair_state, read, full, settle,
                [this](const Status& status) { on_batch(status); });
}

void RepairPass::on_batch(const Status& status) {
  if (!status) return retry_after_backoff();
  const std::set<NodeId> missed = helper_ ? std::set<NodeId>() : holders_out_of_reach();
  if (missed.empty()) return plan();
  const auto go_on = [this](const Helper& helper) {
    helper_ = helper;
    plan();
  };
  if (const Helper* known = known_helper(ctx_, missed)) return go_on(*known);
  step_ = find_helper(ctx_, missed, go_on);
}

// Empty unless the batch lacks something that they may have. A holder that has only just fallen
// silent has more likely died, and no repair should wait for a search because of it.
std::set<NodeId> RepairPass::holders_out_of_reach() {
  if (scan_->end() != SessionScan::End::kUnreachable &&
      std::ranges::none_of(scan_->scan().extents, &ExtentState::silent_may_have_a_lost_block)) {
    return {};
  }
  std::set<NodeId> missed = scan_->missed_live_holders();
  std::erase_if(missed, [this](NodeId node) {
    return !ctx_.health.is_shut_in(node) && !ctx_.health.misses(ctx_.self(), node);
  });
  return missed;
}

void RepairPass::plan() {
  ScanResult scan = scan_->scan();
  scan.helper = helper_ ? &*helper_ : nullptr;
  scan.may_swap = !without_catalog_;
  scan.may_free = scan_->end() == SessionScan::End::kKnown;  // R8.
  scan.may_roll = may_roll();
  scan.may_take_out =
      scan_->end() != SessionScan::End::kUnreachable || !has_a_window(scan.manifest);
  scan.notice = repair_state_.window.notice_at(scan_->view().revision());
  scan.is_window_awaited = repair_state_.window.is_awaited();
  step_ = plan_batch(ctx_, scan, plan_, task_list_, [this] { on_planned(); });
}

// A pass that rolls runs no task, and if its roll fails it makes no swap either. So rolls that
// fail, or that lead to no better extent, must not take every pass.
bool RepairPass::may_roll() const { return repair_state_.rolls_in_a_row < kMaxRollsInARow; }

// A batch's tasks point into the batch, so they run now or are left to the next pass. They are left
// if the manifest has to change first, because one swap serves all batches.
void RepairPass::on_planned() {
  acting_since_ = ctx_.now();
  if (ctx_.settings().paused()) {
    std::erase_if(plan_.changes, [](auto& c) { return c.kind == SlotChange::Kind::kBegin; });
    task_list_.rebuilds.clear();
    plan_.changes_after_tasks.clear();
  }
  had_tasks_ |= task_list_.has_tasks();
  if (without_catalog_) plan_.blocked_reason = repair_state_.blocked_reason;
  if (!scan_->has_more()) return without_catalog_ ? send_tasks() : confirm_window();

  ctx_.runtime.counters.add("repair.further_batches");
  const auto go_on = [this] {
    task_list_ = {};
    acting_since_.reset();
    scan_->next_batch([this](const Status& status) { on_batch(status); });
  };
  const bool must_wait =
      plan_.roll || !plan_.changes.empty() || !scan_->is_full() || schedule_.turn() > ctx_.now();
  if (!task_list_.has_tasks()) return trim_batch(go_on);
  results_.has_left_some |= must_wait;
  must_wait ? go_on() : run_batch(go_on);
}

void RepairPass::trim_batch(std::function<void()> then) {
  if (task_list_.surpluses.empty() || plan_.has_work || without_catalog_ ||
      scan_->end() != SessionScan::End::kKnown) {
    return then();
  }
  step_ =
      trim(ctx_, scan_->view(), scan_->summary().blocks.size(), scan_->stamp(),
           std::move(task_list_.surpluses), [this, then = std::move(then)](const Status& status) {
             // A failed trim only wastes memory, so it is retried without an alarm.
             if (!status) schedule_.full_pass_by(ctx_.now() + kRetryTrimAfter);
             then();
           });
}

void RepairPass::run_batch(std::function<void()> then) {
  runs_tasks_ = repair_state_.busy = true;
  on_tasks_();
  const auto after_rebuilds = [this, then = std::move(then)] {
    if (scan_->has_more()) runs_tasks_ = false;
    then();
  };
  const auto on_written = [this](uint64_t bytes) {
    for (uint64_t* left : {&plan_.bytes_left, &repair_state_.bytes_left})
      *left -= std::min(*left, bytes);
  };
  const auto rebuild = [this, on_written, after_rebuilds] {
    step_ = run_tasks(ctx_, rebuilds_of(task_list_, ctx_), results_, on_written, after_rebuilds);
  };
  step_ = run_tasks(ctx_, adoptions_of(task_list_, scan_->view().manifest()), results_, on_written,
                    rebuild);
}

void RepairPass::confirm_window() {
  const wire::SessionView& view = scan_->view();
  knew_all_notices_ = !has_a_window(view.manifest());
  // A verdict on a window that moves is kept ready, since a truncation may have left an owner
  // waiting.
  const bool is_wanted = view.manifest().critical_last() > 0 || repair_state_.window.was_asked();
  if (knew_all_notices_ || !is_wanted || !scan_->is_full() ||
      scan_->end() != SessionScan::End::kKnown ||
      scan_->summary().blocks.window_state() != WindowState::kProtected) {
    return on_scanned();
  }
  step_ = hear_notices(ctx_, view, [this, &view](const Result<wire::Notice>& heard) {
    knew_all_notices_ = heard && repair_state_.window.hear(*heard, view.revision());
    if (heard && heard->revision() > ctx_.cache.latest_change(view.manifest().name()))
      ctx_.cache.refresh({view.manifest().name()});
    on_scanned();
  });
}

void RepairPass::on_scanned() {
  ctx_.runtime.counters.add(scan_->is_full() ? "repair.full_visits" : "repair.short_visits");
  note_mark();
  note_plan();
  if (expiry() && *expiry() <= ctx_.now()) return expire();
  trim_batch([this] { act(); });
}

void RepairPass::expire() {
  const Duration ttl = *time_to_live(scan_->view().manifest(), scan_->mark());
  const auto then = [this](const Status& spared) {
    if (spared) ctx_.runtime.counters.add("repair.expiries_called_off");
    if (spared.is(ErrorCode::kNotFound)) ctx_.runtime.counters.add("repair.expiries");
    on_changed(spared);
  };
  change_manifest(delete_if_idle(ctx_, scan_->view(), scan_->mark(), ttl, true, then));
}

void RepairPass::note_mark() {
  const Time now = ctx_.now();
  const auto since = [now](bool holds, std::optional<Time> before) {
    return holds ? std::optional(before.value_or(now)) : std::nullopt;
  };
  const ExtentId open{open_extent(scan_->view().manifest()).id()};
  if (scan_->end() == SessionScan::End::kKnown && !repair_state_.knows(open, scan_->mark())) {
    repair_state_.set_mark(open, scan_->mark(), now);
  }
  repair_state_.orphans_since = since(plan_.has_orphans, repair_state_.orphans_since);
  const bool is_reserved = !scan_->view().manifest().successors().empty();
  repair_state_.reserved_since = since(is_reserved, repair_state_.reserved_since);
  // Finish a roll whose successor has been reserved for a while, because its initiator may have
  // died.
  if (repair_state_.reserved_since &&
      now - *repair_state_.reserved_since >= kReservedSuccessorTimeout &&
      scan_->end() == SessionScan::End::kKnown) {
    (may_roll() ? plan_.roll : plan_.puts_off_a_roll) = true;
    plan_.has_work |= plan_.roll;
  }
}

void RepairPass::note_plan() {
  const BlockTable& table = scan_->summary().blocks;
  repair_state_.end = scan_->end();
  repair_state_.end_sought_in = ExtentId{open_extent(scan_->view().manifest()).id()};
  if (plan_.puts_off_a_roll && plan_.blocked_reason.empty()) {
    const std::string& known = repair_state_.blocked_reason;
    plan_.blocked_reason = known.empty() ? kRollsInVain : known;
  }
  const bool is_empty_and_sound = scan_->is_full() && scan_->end() == SessionScan::End::kKnown &&
                                  length_of(scan_->mark()) == 0 && !plan_.roll && !plan_.unsure &&
                                  !plan_.has_orphans && !plan_.grace_ends &&
                                  plan_.blocked_reason.empty();
  repair_state_.news_when_empty = is_empty_and_sound && plan_.has_work ? news_ : 0;
  if (scan_->is_full()) {
    repair_state_.blocks = {};
    repair_state_.untraced_blocks = 0;
    repair_state_.bytes_left = plan_.bytes_left;
    repair_state_.busy = plan_.has_work || plan_.unsure;
    repair_state_.changes_scanned = changes_;
    // A pass that waits for a node, or has nowhere to put fragments, has no work either.
    const bool is_held_up =
        plan_.grace_ends || (!plan_.blocked_reason.empty() && table.counts().degraded > 0);
    if (!repair_state_.busy && !is_held_up) repair_state_.changes_repaired = changes_;
    if (plan_.unsure) repair_state_.changes_repaired = 0;
    repair_state_.is_on_last_hope = plan_.is_on_last_hope;
    if (!repair_state_.busy) {
      schedule_.on_nothing_to_do(began_);
      repair_state_.gentle_roll_at.reset();
    }
    // A scan leaves out an open extent that is known to be empty, but its votes still matter.
    const SlotZones open(*ctx_.health.topology(), open_extent(scan_->view().manifest()));
    repair_state_.is_crowded = plan_.is_crowded || open.is_crowded();
    repair_state_.waiting = plan_.grace_ends.has_value();
    if (!plan_.has_work || !plan_.blocked_reason.empty())
      repair_state_.blocked_reason = plan_.blocked_reason;
  }
  // A scan that could not see every block has found no work for those, and vouches for nothing.
  if (scan_->end() != SessionScan::End::kKnown || may_be_blind())
    repair_state_.changes_repaired = 0;
  // The fault may be this node's own. It then leaves the session to another (detect/handicap.h).
  if (scan_->end() == SessionScan::End::kUnreachable) ctx_.doubts_etcd = true;
  if (may_be_blind() || table.untraced_blocks() + table.counts().lost > 0) {
    for (const NodeId node : scan_->missed_live_holders()) ctx_.health.note_needed(node);
  }
  if (may_be_blind()) {
    ctx_.runtime.counters.add("repair.verdicts_withheld");
    repair_state_.changes_scanned = 0;
    repair_state_.busy = plan_.unsure = true;
    if (ctx_.health.is_handicapped(ctx_.self())) repair_state_.blocked_reason = kBlind;
    if (!scan_->is_full()) schedule_.full_pass_by(ctx_.now());
    return;
  }
  if (scan_->end() != SessionScan::End::kKnown) {
    const bool lost = scan_->end() == SessionScan::End::kLost;
    repair_state_.blocked_reason = lost ? kEndLost : kEndUnreachable;
    if (!lost && awaits_only_its_revival(open_extent(scan_->view().manifest()), ctx_.membership)) {
      repair_state_.blocked_reason = kUnrevived;
      return;
    }
    // The length may never have been known here. Report at least one block, so that the alarm
    // fires.
    const uint32_t blocks = std::max({table.size(), repair_state_.mark.blocks(), 1U});
    if (lost || has_lost_most_voters(ctx_, open_extent(scan_->view().manifest()))) {
      repair_state_.untraced_blocks = blocks;
      repair_state_.lost_blocks = std::max(blocks, repair_state_.lost_blocks.value_or(0));
    }
    return;
  }
  if (scan_->is_full()) judge_window();
  repair_state_.blocks = table.counts();
  // Only a recovery leaves a block without any record (R8). In any other session, such a block was
  // written again after the scan's mark, and its old extent has been dropped.
  const bool may_lack_records = table.has_gap() || scan_->view().manifest().recoveries() > 0;
  repair_state_.untraced_blocks = may_lack_records ? table.untraced_blocks() : 0;
  repair_state_.lost_blocks = repair_state_.untraced_blocks + table.counts().lost;
}

void RepairPass::judge_window() {
  const WindowState state = scan_->summary().blocks.window_state();
  if (state == WindowState::kProtected && !knew_all_notices_)
    return repair_state_.window.withhold();
  const char* obstacle = nullptr;
  if (ctx_.settings().paused()) {
    obstacle = "repair is paused";
  } else if (!plan_.has_work || schedule_.has_setback()) {
    obstacle = "too few of the session's nodes answer and have room";
  }
  const LogPlace end{open_extent(scan_->view().manifest()).position(), length_of(scan_->mark())};
  repair_state_.window.judge({end, changes_, state, obstacle});
}

// Whether the scan has found a new harm that holders which are up, but silent towards this node,
// may explain.
bool RepairPass::may_be_blind() const {
  if (scan_->end() == SessionScan::End::kLost || scan_->missed_live_holders().empty()) return false;
  if (scan_->end() == SessionScan::End::kUnreachable)
    return has_a_majority(scan_->view().manifest(), ctx_.membership);
  const BlockTable& table = scan_->summary().blocks;
  return table.untraced_blocks() + table.counts().lost > repair_state_.lost_blocks.value_or(0);
}

std::optional<Time> RepairPass::expiry() const {
  const std::optional<Duration> ttl = time_to_live(scan_->view().manifest(), scan_->mark());
  if (!ttl || scan_->end() != SessionScan::End::kKnown) return std::nullopt;
  return repair_state_.used_at + *ttl;
}

void RepairPass::act() {
  const bool would_wait = plan_.roll || !plan_.changes.empty() || schedule_.turn() > ctx_.now();
  if (would_wait && scan_->is_full() && repair_state_.window.goes_first()) {
    repair_state_.window.on_gone_first();
    schedule_.retry(ctx_.now(), ctx_.runtime.random);
    return plan_without_catalog();
  }
  if (plan_.has_work && schedule_.turn() > ctx_.now()) {
    schedule_.full_pass_by(schedule_.turn());
    return end();
  }
  if (!scan_->is_full()) {
    if (plan_.has_work && !schedule_.is_retrying()) schedule_.full_pass_by(ctx_.now());
    return end();
  }
  if (rolls_through_helper()) return;
  if (roll_gives_way()) {
    schedule_.full_pass_by(*repair_state_.gentle_roll_at);
    return end();
  }
  repair_state_.rolls_in_a_row = plan_.roll ? repair_state_.rolls_in_a_row + 1 : 0;
  if (plan_.roll) {
    return change_manifest(
        roll(ctx_, scan_->view(), {}, plan_.changes, [this](const Status& status) {
          if (status) note_new_extent();
          on_changed(status);
        }));
  }
  if (plan_.changes.empty()) return send_tasks();
  swap(plan_.changes, [this](const Status& status) { on_changed(status); });
}

// The deadline for etcd begins after the clearance, because a large slot may take longer than that.
// A swap that waits for its turn gets a new clearance, but only once, or a busy etcd would keep
// every move from ending.
void RepairPass::swap(std::vector<SlotChange>& changes, std::function<void(const Status&)> then) {
  const auto send = [this, &changes, then = std::move(then)](Clearance clearance) {
    runs_tasks_ = false;
    if (changes.empty()) return retry_after_backoff();
    if (!clearance.nodes.empty() && !schedule_.has_setback())
      clearance.expires = ctx_.now() + kClearanceLasts;
    const auto on_sent = [this, then, expires = clearance.expires](const Status& status) {
      if (ctx_.now() > expires) schedule_.on_setback();
      then(status);
    };
    step_ = change_slots(ctx_, scan_->view().manifest(), changes, std::move(clearance), on_sent);
    set_deadline([then] { then(no_answer_from_etcd()); });
  };
  if (std::ranges::none_of(changes, &SlotChange::takes_out_a_node)) return send({});
  step_ = get_clearance(ctx_, scan_->view(), scan_->summary().blocks, changes, scan_->silent(),
                        scan_->end() == SessionScan::End::kLost, send);
}

// If that fails, the pass goes on with the sealed extents.
bool RepairPass::rolls_through_helper() {
  const wire::Manifest& manifest = scan_->view().manifest();
  if (!helper_ || has_asked_to_roll_ || scan_->end() != SessionScan::End::kUnreachable ||
      !could_roll(ctx_, *helper_, open_extent(manifest), scan_->missed_live_holders())) {
    return false;
  }
  has_asked_to_roll_ = true;
  step_ = ask_to_roll(ctx_, *helper_, manifest,
                      [this](bool has_rolled) { has_rolled ? retry_after_backoff() : act(); });
  return true;
}

// If all sessions rolled at the news of a failure, every node would be busy with that at the same
// time. The margin is that of this very scan, and a further failure brings another at once.
bool RepairPass::roll_gives_way() {
  if (!plan_.roll || !ctx_.gives_way() || !has_margin()) return false;
  std::optional<Time>& due = repair_state_.gentle_roll_at;
  if (!due) due = began_ + place_within(kGentleRollPeriod, raw(repair_state_.session));
  return *due > ctx_.now();
}

// Whether a further rack may fail, and the owner can write meanwhile.
bool RepairPass::has_margin() const {
  const BlockCounts& counts = scan_->summary().blocks.counts();
  const wire::Extent& open = open_extent(scan_->view().manifest());
  const auto to_write = static_cast<int>(open.code().k() + open.code().tolerance());
  const int votes = votes_of(open, ctx_.membership);
  return counts.by_margin[0] == 0 && counts.header_margin > 0 && votes > majority_of(open) &&
         votes >= to_write && scan_->view().manifest().successors().empty();
}

// The slots of the new extent have just answered, so the next pass need not look at it, unless it
// is in use already.
void RepairPass::note_new_extent() {
  const ManifestRead* read = ctx_.cache.find(scan_->view().manifest().name());
  if (!read || !read->manifest) return;
  const wire::Extent& open = open_extent(*read->manifest);
  const HoldingView* own = own_slot_if_unused(ctx_, open);
  if (ExtentId{open.id()} == repair_state_.open || !own || own->last_record()) return;
  repair_state_.set_mark(ExtentId{open.id()}, open.mark(), ctx_.now());
  repair_state_.news_when_empty = repair_state_.news;
}

void RepairPass::change_manifest(Pending change) {
  step_ = std::move(change);
  set_deadline([this] { on_changed(no_answer_from_etcd()); });
}

void RepairPass::set_deadline(std::function<void()> on_timeout) {
  deadline_ = ctx_.runtime.clock.after(kPassCatalogTimeout, std::move(on_timeout));
}

void RepairPass::on_changed(const Status& status) {
  step_ = nullptr;
  deadline_ = nullptr;
  if (status || status.is(ErrorCode::kNotFound) || !scan_->is_full()) return retry_after_backoff();
  ctx_.runtime.counters.add("repair.failed_changes");
  ctx_.doubts_etcd = true;
  repair_state_.blocked_reason = "its manifest cannot be changed: " + status.error().message;
  schedule_.on_setback();
  plan_without_catalog();
}

void RepairPass::plan_without_catalog() {
  without_catalog_ = true;
  had_tasks_ = false;
  plan_ = {};
  task_list_ = {};
  scan_->rewind([this](const Status& status) { on_batch(status); });
}

void RepairPass::send_tasks() {
  if (had_tasks_) return run_batch([this] { end_after_tasks(); });
  if (plan_.last_changes.empty()) return end_at_rest();
  // Like tasks, the clearance holds up no other session, and gives way to news of a failure.
  runs_tasks_ = true;
  on_tasks_();
  swap(plan_.last_changes, [this](const Status& status) { on_changed(status); });
}

void RepairPass::end_after_tasks() {
  if (results_.done > 0) {
    schedule_.on_progress();
    repair_state_.blocked_reason = plan_.blocked_reason;
  } else if (results_.failed > 0 && schedule_.has_setback()) {
    repair_state_.blocked_reason = results_.met_full_node ? kNodesFull : kNoProgress;
    if (results_.met_full_node && scan_->end() == SessionScan::End::kKnown &&
        plan_.last_changes.empty())
      return find_free_memory();
  }
  // The next pass may have the verdict that an owner waits for, and etcd may hold up a swap.
  if (results_.done > 0 && repair_state_.window.is_awaited()) return retry_after_backoff();
  // A rebuild leaves out the slots that are awaited, so a clearance would then be sought in vain.
  if (!results_.is_complete() || without_catalog_ || plan_.unsure || plan_.grace_ends ||
      !plan_.blocked_reason.empty()) {
    plan_.changes_after_tasks.clear();
  }
  std::ranges::move(plan_.changes_after_tasks, std::back_inserter(plan_.last_changes));
  if (plan_.last_changes.empty()) return retry_after_backoff();
  swap(plan_.last_changes, [this](const Status&) { retry_after_backoff(); });
}

void RepairPass::find_free_memory() {
  set_deadline([this] { retry_after_backoff(); });
  step_ = leave_full_nodes(ctx_, scan_->view(), plan_.loads, [this](const Result<bool>& moved) {
    if ((moved && *moved) || ctx_.settings().paused()) return retry_after_backoff();
    step_ = end_shortages(ctx_, scan_->view().manifest(), plan_.shortages,
                          [this] { retry_after_backoff(); });
  });
}

void RepairPass::end_at_rest() {
  if (plan_.grace_ends) schedule_.full_pass_by(*plan_.grace_ends);
  if (plan_.unsure || !plan_.blocked_reason.empty() ||
      scan_->end() == SessionScan::End::kUnreachable) {
    schedule_.on_setback();
    if (!is_time_for_guests()) return retry_after_backoff();
    schedule_.retry(ctx_.now(), ctx_.runtime.random);
    return spread([this] { end(); });
  }
  schedule_.on_progress();
  if (!repair_state_.is_well() || ctx_.settings().paused()) return end();
  if (!could_spread(ctx_, scan_->view().manifest())) {
    repair_state_.spreadings = 0;
  } else if (is_time_to_spread()) {
    return spread(
        [this] { schedule_.is_routine_due(began_) && !has_changed() ? rebalance() : end(); });
  } else {
    schedule_.full_pass_by(repair_state_.spread_again_at);
  }
  schedule_.is_routine_due(began_) ? rebalance() : end();
}

bool RepairPass::is_time_to_spread() const {
  return repair_state_.spreadings == 0 || repair_state_.spread_again_at <= ctx_.now();
}

// Guests need no free rack, so a repair or a drain that waits for one is no reason to do without.
bool RepairPass::is_time_for_guests() const {
  return !plan_.unsure && !plan_.grace_ends && !without_catalog_ && !ctx_.settings().paused() &&
         scan_->end() == SessionScan::End::kKnown && is_time_to_spread() &&
         could_invite_guests(ctx_, scan_->view().manifest());
}

// The other zones may be full, and a roll may crowd a zone again, so further tries come ever later.
void RepairPass::spread(std::function<void()> then) {
  repair_state_.spread_again_at = ctx_.now() + kSpreadBackoff.delay(repair_state_.spreadings++);
  schedule_.full_pass_by(repair_state_.spread_again_at);
  set_deadline([this] { end(); });
  step_ = spread_over_zones(ctx_, scan_->view(), plan_.loads, std::move(then));
}

bool RepairPass::has_changed() const {
  const ManifestRead* read = ctx_.cache.find(scan_->view().manifest().name());
  return !read || read->changed_at != scan_->view().revision();
}

void RepairPass::rebalance() {
  set_deadline([this] { end(); });
  step_ = balance(ctx_, scan_->view(), plan_.loads, [this](const Result<bool>& moved) {
    if (moved && *moved) schedule_.set_routine_pass(ctx_.now() + balancing_pause(ctx_));
    end();
  });
}

void RepairPass::retry_after_backoff() {
  schedule_.retry(ctx_.now(), ctx_.runtime.random);
  end();
}

void RepairPass::end() {
  if (schedule_.is_routine_due(began_))
    schedule_.set_routine_pass(ctx_.now() + ctx_.runtime.random.around(kRoutinePassPeriod));
  // Whatever was already due when this pass began has been tried, and is retried after the backoff.
  const auto remind = [&](std::optional<Time> since, Duration after) {
    if (since && *since + after > began_) schedule_.pass_by(*since + after);
  };
  remind(repair_state_.orphans_since, kOrphanGrace);
  remind(repair_state_.reserved_since, kReservedSuccessorTimeout);
  remind(expiry(), {});
  if (schedule_.is_being_written()) scan_->save_cursor();
  finish(done_);
}

}  // namespace shardkeep::repair

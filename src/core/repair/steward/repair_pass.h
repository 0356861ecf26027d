// One pass of a steward over one session. It scans, frees garbage, and takes the next step: a roll,
// a swap or some rebuilding. A repair is a series of passes, each of which starts from what the
// holders and the manifest say. So any pass may be cut short, or be run by another steward.
//
// This class gathers facts and sends. condition.h judges the session, and next_step.h decides.
#pragma once

#include "core/repair/steward/next_step.h"
#include "core/repair/steward/session_scan.h"

namespace shardkeep::repair {

// For an open extent whose slots have agreed to it a moment ago. The next pass then need not look
// at it, unless this node's slot shows that it is in use already.
void note_if_unused(const RepairContext& ctx, const wire::Extent& open, KnownMark& known);

class RepairPass : public Operation {
 public:
  // The pass records in the repair state when the next one is due. `on_tasks` runs when it starts
  // waiting for other nodes' tasks. From then on it may be cancelled at no cost.
  RepairPass(RepairContext& ctx, SessionRepairState& repair_state, const ManifestRead& read,
             std::function<void()> on_tasks, std::function<void()> done);

  bool runs_tasks() const { return runs_tasks_; }
  // For how long it has been done with its latest listing, and so waiting for tasks or for etcd.
  Duration time_acting() const { return ctx_.now() - acting_since_.value_or(ctx_.now()); }

 private:
  void on_batch(const Status& status);
  std::set<NodeId> holders_out_of_reach();
  void plan();
  void on_planned();
  void trim_batch(std::function<void()> then);
  void run_batch(std::function<void()> then);
  bool may_owner_wait_for_window() const;
  void confirm_window();
  void on_scanned();
  void expire();
  void note_mark();
  ScanFindings findings() const;
  void note_plan();
  void judge_window();
  std::optional<Time> expiry() const;
  Situation situation() const;
  void act();
  void take(NextStep step);
  void swap(std::vector<SlotChange>& changes, std::function<void(const Status&)> then);
  bool could_helper_roll() const;
  void roll_through_helper();
  void roll_gently();
  void roll_now();
  Time gentle_roll_time();
  bool has_margin() const;
  bool has_votes_to_spare() const;
  bool may_pause_its_roll() const;
  bool is_urgent() const;
  void pay_for(double rounds);
  bool may_use_spares() const;
  void use_spares();
  bool may_spread_now();
  void note_new_extent();
  void change_manifest(Pending change);
  void set_deadline(std::function<void()> on_timeout);
  void on_changed(const Status& status);
  void plan_without_catalog();
  void on_tasks_ended();
  void make_last_changes();
  void invite_guests();
  bool takes_its_turn_to_warm();
  void tidy_up();
  void spread(std::function<void()> then);
  bool has_changed() const;
  void rebalance();
  void find_free_memory();
  void hand_over();
  void resume_at(Time time);
  void retry_after_backoff();
  void end();

  RepairContext& ctx_;
  SessionRepairState& repair_state_;
  // Parts of the repair state.
  SessionCondition& condition_;
  KnownMark& known_;
  PassSchedule& schedule_;
  const Time began_;
  bool settles_ = false;  // It takes a ballot, so that no record outside the log can enter it.
  // The repair state's counts, when the pass began.
  const uint64_t changes_;
  const uint64_t news_;
  std::function<void()> on_tasks_;
  std::function<void()> done_;
  std::optional<SessionScan> scan_;
  std::optional<Helper> helper_;  // Set once the pass has looked for one.
  bool has_asked_to_roll_ = false;
  bool knew_all_notices_ = false;  // That were given before its listings ended.
  RepairPlan plan_;
  TaskList task_list_;  // For the scan's current batch.
  RepairTaskResults results_;
  bool had_tasks_ = false;
  // Set once the manifest could not be changed, or cannot be waited for. The extents are then
  // planned again, without swaps.
  bool without_catalog_ = false;
  bool uses_spares_ = false;  // That is why.
  bool runs_tasks_ = false;
  std::optional<Time> acting_since_;
  Pending step_;
  Pending deadline_;
};

}  // namespace shardkeep::repair

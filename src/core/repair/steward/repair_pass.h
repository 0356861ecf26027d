// One pass of a steward over one session. It scans, frees garbage, and takes the next step: a roll,
// a swap or some rebuilding. A repair is a series of passes, each of which starts from what the
// holders and the manifest say. So any pass may be cut short, or be run by another steward.
//
// This class gathers facts and sends. condition.h judges the session, and next_step.h decides.
#pragma once

#include "core/repair/steward/next_step.h"
#include "core/repair/steward/session_scan.h"

namespace shardkeep::repair {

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
  bool has_margin() const;
  void note_new_extent();
  void change_manifest(Pending change);
  void set_deadline(std::function<void()> on_timeout);
  void on_changed(const Status& status);
  void plan_without_catalog();
  void on_tasks_ended();
  void make_last_changes();
  void invite_guests();
  void tell_of_the_revival();
  void tidy_up();
  void spread(std::function<void()> then);
  bool has_changed() const;
  void rebalance();
  void find_free_memory();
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
  bool runs_tasks_ = false;
  std::optional<Time> acting_since_;
  Pending step_;
  Pending deadline_;
};

}  // namespace shardkeep::repair

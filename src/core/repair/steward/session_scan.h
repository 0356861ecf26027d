// The first half of a pass: finds the end of a session's log, and then takes an inventory of its
// extents, one batch at a time, from the newest to the oldest. In that order the latest record of
// each block comes first, so a batch can be judged, and dropped, before the next is listed. A
// session of the usual size is one batch.
#pragma once

#include "core/repair/steward/session_repair_state.h"

namespace shardkeep::repair {

// Whether no majority can form without nodes that are gone for good, or have been down for longer
// than any grace. A node that has most members as down may be the one that is cut off, so it goes
// only by the former.
bool has_lost_most_voters(const RepairContext& ctx, const wire::Extent& open);

class SessionScan : public Operation {
 public:
  using End = LogEndState;

  // `done` runs when the first batch is ready. It gets kNotFound if the session is gone, and
  // kUnavailable if the batch's extents have just changed. With `settle`, the scan first takes a
  // ballot, so that records outside the log can never enter it.
  SessionScan(RepairContext& ctx, SessionRepairState& repair_state, const ManifestRead& read,
              bool full, bool settle, Callback<Ok> done);

  bool has_more() const { return unlisted_ > 0; }
  // Both discard the current batch. `rewind` goes back to the first.
  void next_batch(Callback<Ok> done);
  void rewind(Callback<Ok> done);

  bool is_full() const { return full_; }
  End end() const { return end_; }
  const wire::SessionView& view() const { return view_; }
  const wire::Mark& mark() const { return mark_; }
  uint64_t stamp() const { return stamp_; }
  const LogSummary& summary() const { return summary_; }
  const std::set<NodeId>& silent() const { return silent_; }
  // The holders that the member list has as up, and that do not answer this node.
  std::set<NodeId> missed_live_holders() const;
  ScanResult scan() { return {view_.manifest(), mark_, states_, summary_.blocks}; }

  // If the scan is complete, saves a cursor in the repair state, so that the next pass can be
  // incremental.
  void save_cursor();

  // Whether some of it is from an earlier pass. It then allows no trim, and no verdict on a window.
  bool has_kept_listings() const { return has_kept_listings_; }
  // Lets the next pass use this one's mark and listings, except those of these slots.
  void hand_over(const std::set<std::pair<ExtentId, int>>& changed);

 private:
  void take_handover(bool may_use_it);
  void on_no_end(End end);
  void on_end(wire::Mark mark, End end);
  void list_batch();
  void learn_batch();
  void follow_demotions(std::function<void()> then);
  void examine(std::function<void()> then);
  void rescan(bool has_new_gap);
  void catch_up(wire::SessionView view, std::function<void()> then);
  void check_manifest();
  bool is_batch_as_in(const wire::Manifest& manifest) const;
  const wire::SessionView& latest() const { return later_ ? *later_ : view_; }
  void conclude(Status status);

  RepairContext& ctx_;
  SessionRepairState& repair_state_;
  bool full_;
  Callback<Ok> done_;
  const uint64_t stamp_;
  // As they were when the scan began. Every batch is planned against these.
  wire::SessionView view_;
  wire::Mark mark_;
  End end_ = End::kKnown;
  bool skips_open_ = false;
  bool ends_at_a_snapshot_ = false;  // The end is unknown, and `mark_` is a snapshot's.
  // The repair state's counts, when the scan began.
  const uint64_t changes_;
  const uint64_t news_;
  std::shared_ptr<Handover> handover_;
  bool has_kept_listings_ = false;
  ScanCursor before_;  // From the last pass. Its summary has been moved to `summary_`.
  LogSummary summary_;
  std::optional<wire::SessionView> later_;  // The summary's view, if the manifest has changed.
  InventoryScope next_scope_;
  std::set<NodeId> silent_;
  int unlisted_ = 0;         // How many of the manifest's first extents are still to be listed.
  bool is_learned_ = false;  // The summary covers every batch.
  bool failed_ = false;
  Inventory inventory_;
  std::vector<ExtentState> states_;
  Pending step_;
  Pending deadline_;
};

}  // namespace shardkeep::repair

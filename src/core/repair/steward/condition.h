// A steward's verdict on a session: whether it is whole, what it has lost, and what holds up its
// repair. `status` and `ok-to-stop` answer from this. It sends nothing and reads no clock.
//
// A verdict is only as fresh as the scan behind it. So the changes of the session's holders are
// counted, and a scan vouches only for those that came before it began.
#pragma once

#include <optional>
#include <string>

#include "core/repair/plan/repair_plan.h"

namespace shardkeep::repair {

// What a scan has found out about the end of the log.
enum class LogEndState : uint8_t {
  kKnown,
  kUnreachable,  // For now. The scan covers only the sealed extents, as of the last seal.
  kLost,         // Permanently. The scan is as with kUnreachable.
};

struct ScanFindings {
  uint64_t changes = 0;  // The condition's count, when the pass began.
  bool is_full = true;
  LogEndState end = LogEndState::kKnown;
  ExtentId open{};
  uint32_t length = 0;  // In blocks, as far as it is known.
  BlockCounts blocks = {};
  uint32_t untraced_blocks = 0;   // It has found no record of these,
  bool may_lack_records = false;  // which is a loss only if this is set.
  bool misses_live_holders = false;
  bool is_steward_handicapped = false;

  // What the member list says of the open extent.
  bool is_crowded = false;
  bool has_a_majority = true;
  bool has_lost_most_voters = false;
};

class SessionCondition {
 public:
  // A holder has changed or has dropped something as corrupt, or the session was recovered.
  void on_change() { ++changes_; }
  uint64_t changes() const { return changes_; }

  // Whether the scan has found a new harm that holders which are up, but silent towards this node,
  // may explain. Such a scan gives no verdict.
  bool may_be_blind(const ScanFindings& found) const;
  void on_scan(const ScanFindings& found, const RepairPlan& plan);
  void on_receipt(uint32_t margin) { ++blocks_.by_margin.at(margin); }
  void on_rebuilt(uint64_t bytes) { bytes_left_ -= std::min(bytes_left_, bytes); }
  void set_busy() { is_busy_ = true; }
  void set_obstacle(std::string why) { obstacle_ = std::move(why); }

  bool has_a_verdict() const { return changes_scanned_ > 0; }
  // Whether a full scan has begun since the last change, and one that found nothing to do or await.
  bool is_scanned() const { return changes_scanned_ == changes_; }
  bool is_repaired() const { return changes_repaired_ == changes_; }
  bool is_whole() const { return is_repaired() && !is_waiting_ && end_ == LogEndState::kKnown; }
  bool is_at_rest() const { return !is_busy_ && !is_waiting_ && obstacle_.empty(); }

  LogEndState end() const { return end_; }
  // An end that was unknown there may be known in a later extent.
  ExtentId end_sought_in() const { return end_sought_in_; }
  const BlockCounts& blocks() const { return blocks_; }
  // A scan that cannot find the end of the log counts nothing, and does not lower this.
  std::optional<uint32_t> lost_blocks() const { return lost_blocks_; }
  void inherit_lost_blocks(std::optional<uint32_t> noted) { lost_blocks_ = noted; }
  uint64_t bytes_left() const { return bytes_left_; }
  bool is_busy() const { return is_busy_; }
  bool is_waiting() const { return is_waiting_; }  // For the end of a grace.
  bool is_crowded() const { return is_crowded_; }
  // They have what is left of lost blocks that may come back. Nothing can rebuild that.
  const std::vector<NodeId>& nodes_with_remains() const { return nodes_with_remains_; }
  const std::string& obstacle() const { return obstacle_; }  // Empty, or words for an operator.

 private:
  void on_full_scan(const ScanFindings& found, const RepairPlan& plan);
  void on_unknown_end(const ScanFindings& found);

  uint64_t changes_ = 1;
  uint64_t changes_scanned_ = 0;
  uint64_t changes_repaired_ = 0;
  ExtentId end_sought_in_{};
  BlockCounts blocks_;
  std::optional<uint32_t> lost_blocks_;
  uint64_t bytes_left_ = 0;
  LogEndState end_ = LogEndState::kKnown;
  bool is_busy_ = true;
  bool is_waiting_ = false;
  bool is_crowded_ = false;
  std::vector<NodeId> nodes_with_remains_;
  std::string obstacle_;
};

}  // namespace shardkeep::repair

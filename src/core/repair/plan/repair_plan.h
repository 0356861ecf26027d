// What a steward finds wrong with a session, and the steps that it will take.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/placement/placement.h"
#include "core/repair/plan/task_list.h"

namespace shardkeep::repair {

// A change to one slot of a sealed extent (R13).
struct SlotChange {
  enum class Kind : uint8_t {
    kBegin,        // Names an incoming holder.
    kRetire,       // The incoming holder becomes the holder.
    kCancel,       // The incoming holder is removed.
    kReverse,      // As kRetire, but the old holder is still named.
    kVacate,       // The holder is removed, and none takes its place.
    kRecall,       // A parked node becomes the incoming holder.
    kUnpark,       // A parked node is removed, or all of them.
    kNoteForgery,  // Concerns the whole extent, which may be the open one.
  };

  Kind kind = Kind::kBegin;
  ExtentId extent{};
  int slot = 0;
  Fitness worst = Fitness::kPoor;  // With kBegin: the least fitness to accept.
  Incarnation incarnation{};       // With kRetire: the incarnation that has the copy.
  bool parks = false;              // With kRetire and kCancel: the node that leaves is parked.
  std::optional<int> parked;       // With kRecall and kUnpark: which of them.
};

// The fragments of one session that a holder has, and those that it is to rebuild. A guest's are
// left out, because only the zones decide where it is.
struct Load {
  uint64_t records = 0;  // Of both kinds.
  uint64_t bytes = 0;
  uint64_t missing_bytes = 0;
  uint64_t largest_missing = 0;
  bool in_open_extent = false;

  Load& operator+=(const Load& other);
};
using Loads = std::map<NodeId, Load>;

// The part of the plan that concerns the whole session. It grows batch by batch, and stores nothing
// for each record.
struct RepairPlan {
  bool roll = false;
  bool puts_off_a_roll = false;  // It is left to the next pass, so that the other work gets done.
  std::vector<SlotChange> changes;
  bool has_work = false;  // Either of those, or tasks in some batch.
  // The moves that will be complete once every task has succeeded.
  std::vector<SlotChange> changes_after_tasks;

  Loads loads;
  uint64_t bytes_left = 0;
  bool has_orphans = false;  // Some records are outside the log, but may still enter it.
  bool unsure = false;       // The member list and a holder's answer, or its silence, disagree.
  // The loss of a crowded zone would lose a block.
  bool is_crowded = false;
  SlotMask
      withheld;  // Slots of the open extent that the member list takes for voters, and are none.
  std::optional<Time> grace_ends;
  std::string blocked_reason;  // In words, for an operator.
};

// One batch of a scan.
struct ScanResult {
  const wire::Manifest& manifest;
  // Chosen before the inventory began. Later records were still being written while it was taken.
  const wire::Mark& mark;
  const std::vector<ExtentState>& extents;
  // At that mark or a later one. It says which records are live, and their classes.
  BlockTable& blocks;
  // Without the catalog, redundancy can still be restored on the extents' spare slots.
  bool may_swap = true;
  bool may_free = true;
  bool may_roll = true;
};

// What planning one extent of a batch reads, and what it adds to.
struct Planning {
  RepairContext& ctx;
  const ScanResult& scan;
  const ExtentState& state;
  RepairPlan& plan;
  TaskList& task_list;
};

// Adds the batch to the repair plan and to the table's counts, and fills in its task list. The only
// messages that it sends are releases.
[[nodiscard]] Pending plan_batch(RepairContext& ctx, const ScanResult& scan, RepairPlan& plan,
                                 TaskList& task_list, std::function<void()> done);

}  // namespace shardkeep::repair

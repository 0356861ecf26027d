// The tasks for one batch of extents. A task only points into the batch, and becomes a request just
// before it is sent, because a request takes twenty times the memory.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "core/repair/context/repair_context.h"
#include "core/repair/scan/extent_state.h"

namespace shardkeep::repair {

// One request to one node.
struct RepairTask {
  NodeId node{};
  wire::Request request;
  SlotMask helpers;  // Those of a Rebuild's sources that may do the work in the node's place.
  bool wants_help = false;  // Otherwise they do it only if the node may not reach the sources.
  // The extent's other holders. They do it only if the node cannot, because each keeps a fragment.
  std::vector<wire::Rebuild::Site> spares;
  std::optional<NodeId>
      reader;  // It must do the work, because only it is known to reach the sources.
};

// Returns the next task that is not for a failing node, or nothing if none is left.
using TaskSource = std::function<std::optional<RepairTask>(const std::set<NodeId>& failing)>;

struct SlotAssignment {
  const ExtentState& state;
  // By slot: the node that takes what the slot lacks. Null if there is none just now.
  std::vector<const NodeInventory*> targets;
  // The slots that will probably return or be replaced soon, so nothing is rebuilt elsewhere for
  // them.
  SlotMask awaited;
  SlotMask given_up;  // The slot that is to become vacant. What it has is rebuilt on the others.
  // The slots of the silent nodes that the helper reaches. They may have what a block lacks.
  SlotMask through_helper;
  const Helper* helper = nullptr;
};

// A slot's target is to make sure that it has the slot, and to add the headers of these records.
struct AdoptTask {
  const SlotAssignment* assignment = nullptr;
  int slot = 0;
  std::vector<uint32_t> records;  // Indexes in the extent's inventory.
};

// A slot's target is to get its fragment of a record: from the slot's holder if that has it, and
// otherwise by decoding the block, which serves the `others` too.
struct RebuildTask {
  const SlotAssignment* assignment = nullptr;
  int slot = 0;
  uint32_t record = 0;  // Its index in the extent's inventory.
  SlotMask others;
};

// A live record that seems to have fragments beyond its n.
struct Surplus {
  ExtentId extent{};
  RecordId record;
  int wanted = 0;
  SlotMask slots;    // These slots have a surplus fragment,
  SlotMask staying;  // provided that n lower ones of these have theirs.
};

struct TaskList {
  std::deque<SlotAssignment> assignments;
  std::vector<Surplus> surpluses;
  std::vector<AdoptTask> adoptions;
  std::map<wire::Priority, std::vector<RebuildTask>> rebuilds;
  uint64_t live_bytes = 0;  // Of the batch's blocks, damaged or not.

  bool has_tasks() const { return !adoptions.empty() || !rebuilds.empty(); }
};

// The arguments must outlive the result. Rebuilds come with the most urgent first.
TaskSource adoptions_of(const TaskList& task_list, const wire::Manifest& manifest);
TaskSource rebuilds_of(const TaskList& task_list, const RepairContext& ctx);

}  // namespace shardkeep::repair

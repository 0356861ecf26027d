// Sends a batch's tasks to the nodes, and counts their outcomes.
#pragma once

#include "core/repair/plan/task_list.h"

namespace shardkeep::repair {

struct RepairTaskResults {
  size_t done = 0;
  size_t failed = 0;
  bool met_full_node = false;
  bool has_left_some = false;                // They were not sent.
  std::set<std::pair<ExtentId, int>> slots;  // That have been asked to store something.

  bool is_complete() const { return failed == 0 && !met_full_node && !has_left_some; }
};

// Sends the requests in their order, a few at a time, and bans nodes that turn out to be full.
// It ends early when a node turns out to be slow, so that the next plan can do without that node.
// After some seconds it starts no more, since the inventory behind them is getting old. The nodes
// queue the work of all stewards by priority, and fetch at their own pace. `on_written` gets the
// bytes of the fragments of each task that succeeds. The outcomes are added to `results`.
[[nodiscard]] Pending run_tasks(RepairContext& ctx, TaskSource tasks, RepairTaskResults& results,
                                std::function<void(uint64_t)> on_written,
                                std::function<void()> done);

// How much longer the task may take under the operator's cap, before its node
// counts as slow.
Duration allowance_for_the_cap(const RepairContext& ctx, const wire::Rebuild& rebuild);

}  // namespace shardkeep::repair

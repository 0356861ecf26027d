// Sends a batch's errands to the nodes, and counts how they fare.
#pragma once

#include "core/repair/task_list.h"

namespace shardkeep::repair {

struct ErrandResults {
  size_t done = 0;
  size_t failed = 0;
  bool met_full_node = false;
};

// Sends the requests in their order, a few at a time, and shuns nodes that turn out to be full.
// After some seconds it starts no more, since the census behind them is getting old. The nodes
// queue the work of all stewards by priority, and fetch at their own pace.
[[nodiscard]] Pending run_errands(Workshop& shop, Errands errands,
                                  std::function<void(ErrandResults)> done);

}  // namespace shardkeep::repair

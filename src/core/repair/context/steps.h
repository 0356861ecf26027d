// Cuts a loop into short events. A node has one thread, and requests are served between the events.
#pragma once

#include <vector>

#include "base/runtime.h"

namespace shardkeep::repair {

// The items from `begin` up to `end` of one list.
struct Step {
  size_t list = 0;
  size_t begin = 0;
  size_t end = 0;
  bool ends_list = false;
};

// Goes through lists of these sizes in order, with one event for each step. An empty list gets one
// step too. `work` must not destroy the Pending.
[[nodiscard]] Pending in_steps(Clock& clock, std::vector<size_t> sizes,
                               std::function<void(const Step&)> work, std::function<void()> done);

}  // namespace shardkeep::repair

#pragma once

#include "core/stripe/gather.h"

namespace shardkeep {

// Where a reader's gathers run, if not simply on its own Runtime. The contract is that of gather().
class Fetcher {
 public:
  virtual ~Fetcher() = default;
  [[nodiscard]] virtual Pending fetch(GatherPlan plan, Callback<Ok> done) = 0;
};

}  // namespace shardkeep

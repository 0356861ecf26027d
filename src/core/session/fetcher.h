// The interface through which a reader can run its gathers on other threads.
#pragma once

#include "core/stripe/gather.h"

namespace shardkeep {

// `fetch` has the same contract as gather().
class Fetcher {
 public:
  virtual ~Fetcher() = default;
  [[nodiscard]] virtual Pending fetch(GatherPlan plan, Callback<Ok> done) = 0;
};

}  // namespace shardkeep

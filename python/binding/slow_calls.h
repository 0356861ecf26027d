// Keeps the reports of slow calls for Python, because the client's thread runs none of its code.
#pragma once

#include <mutex>
#include <utility>
#include <vector>

#include "shardkeep/slow_call.h"

namespace shardkeep::python {

class SlowCalls {
 public:
  void add(const SlowCall& call) {
    constexpr size_t kMaxKept = 4096;
    const std::lock_guard lock(mutex_);
    if (calls_.size() < kMaxKept) calls_.push_back(call);
  }
  std::vector<SlowCall> take() {
    const std::lock_guard lock(mutex_);
    return std::exchange(calls_, {});
  }

 private:
  std::mutex mutex_;
  std::vector<SlowCall> calls_;
};

}  // namespace shardkeep::python

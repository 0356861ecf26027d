// A queue of users' callbacks. They run in order from a timer, so that user code never runs in the
// middle of a state change.
#pragma once

#include <functional>
#include <vector>

#include "base/runtime.h"
#include "shardkeep/result.h"

namespace shardkeep {

class Outbox {
 public:
  explicit Outbox(Clock& clock) : clock_(clock) {}

  template <typename T>
  void post(Callback<T> callback, std::type_identity_t<Result<T>> result) {
    if (!callback) return;
    queue_.push_back([callback = std::move(callback), result = std::move(result)]() mutable {
      callback(std::move(result));
    });
    if (!timer_) timer_ = clock_.after({}, [this] { flush(); });
  }

  // A callback may destroy this outbox, so the batch is moved out first.
  void flush() {
    const auto batch = std::exchange(queue_, {});
    timer_ = nullptr;
    for (const auto& callback : batch) callback();
  }

 private:
  Clock& clock_;
  std::vector<std::function<void()>> queue_;
  Pending timer_;
};

}  // namespace shardkeep

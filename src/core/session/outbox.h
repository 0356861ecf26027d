#pragma once

#include <functional>
#include <vector>

#include "base/runtime.h"
#include "shardkeep/result.h"

namespace shardkeep {

// Holds users' callbacks, in order, until the state machine that owes them has come to rest.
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

  // A callback may destroy this.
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

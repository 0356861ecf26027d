// Lets many callers share one round trip.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/runtime.h"
#include "shardkeep/result.h"

namespace shardkeep {

// Each caller gets the result of a round that began after it asked, so the answer is never stale.
template <typename T>
class Coalescer {
 public:
  using Start = std::function<Pending(Callback<T>)>;

  Coalescer(Clock& clock, Start start) : clock_(clock), start_(std::move(start)) {}

  [[nodiscard]] Pending join(Callback<T> done) {
    auto waiter = std::make_shared<Waiter>(Waiter{std::move(done), nullptr});
    if (waiting_.size() == waiting_.capacity()) std::erase_if(waiting_, has_left);
    waiting_.push_back(waiter);
    kick();
    return on_destruction([waiter = std::move(waiter)] {});
  }

  // Asks for a round without waiting for it.
  void kick() {
    wanted_ = true;
    if (!round_) round_ = clock_.after({}, [this] { begin(); });
  }

  // Abandons the round in progress. Its callers get the result of the next one.
  void restart() {
    round_ = nullptr;
    waiting_.insert(waiting_.end(), served_.begin(), served_.end());
    served_.clear();
    kick();
  }

  // Ends all waiting calls with this error.
  void fail(const Error& error) {
    served_.insert(served_.end(), waiting_.begin(), waiting_.end());
    waiting_.clear();
    end(error);
  }

 private:
  struct Waiter {
    Callback<T> done;
    Pending delivery;
  };

  static bool has_left(const std::weak_ptr<Waiter>& waiter) { return waiter.expired(); }

  void begin() {
    wanted_ = false;
    served_ = std::exchange(waiting_, {});
    round_ = start_([this](Result<T> result) { end(result); });
  }

  void end(const Result<T>& result) {
    for (const auto& entry : std::exchange(served_, {})) {
      if (const auto waiter = entry.lock()) {
        waiter->delivery =
            clock_.after({}, [done = std::move(waiter->done), result] { done(result); });
      }
    }
    round_ = nullptr;
    if (wanted_) kick();
  }

  Clock& clock_;
  Start start_;
  bool wanted_ = false;
  std::vector<std::weak_ptr<Waiter>> waiting_;
  std::vector<std::weak_ptr<Waiter>> served_;
  Pending round_;
};

}  // namespace shardkeep

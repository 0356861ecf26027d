// Each connection runs on a stack of its own, and all take turns on the server's one thread. So a
// route reads like blocking code, while thousands of them wait for the library.
//
// No fiber may wait inside a catch block, because the thread has one list of caught exceptions.
#pragma once

#include <chrono>
#include <deque>
#include <functional>
#include <optional>

#include "app/serve/refusal.h"

namespace shardkeep::serve {

using Deadline = std::chrono::steady_clock::time_point;

class Fiber {
 public:
  struct Context;  // In fiber_context.h, so that routes need no Asio.
  explicit Fiber(Context& context) : context(context) {}

  // Runs `start` with a callback for any thread, and returns what that is called with.
  template <typename T, typename Start>
  Result<T> outcome_of(Start start) {
    std::optional<Result<T>> outcome;
    suspend([&](const std::function<void()>& wake) {
      start(Callback<T>([&outcome, wake](Result<T> result) {
        outcome = std::move(result);
        wake();
      }));
    });
    return *std::move(outcome);
  }

  // The same, but an error ends the request.
  template <typename T, typename Start>
  T value_of(Start start) {
    return or_refuse(outcome_of<T>(start));
  }

  Context& context;

 private:
  void suspend(const std::function<void(const std::function<void()>& wake)>& start);
};

// Makes a callback that gives `done` what `convert` makes of a value. That runs on the client's
// thread, where a handle answers questions without a wait.
template <typename T, typename Convert>
auto converted(Callback<T> done, Convert convert) {
  return [done, convert](auto result) {
    done(result ? Result<T>(convert(*std::move(result))) : Result<T>(result.error()));
  };
}

// Lets fibers do something one at a time, in the order in which they have asked.
class Turns {
 public:
  // Lasts for one turn. It refuses the request if that has not come by the deadline.
  class Mine {
   public:
    Mine(Turns& turns, Fiber& fiber, Deadline deadline);
    Mine(const Mine&) = delete;
    Mine& operator=(const Mine&) = delete;
    ~Mine();

   private:
    Turns& turns_;
  };

 private:
  struct Waiter;
  bool is_taken_ = false;
  std::deque<Waiter*> waiting_;
};

}  // namespace shardkeep::serve

// All that the core knows of the world, apart from messages. Real processes and the simulator each
// provide one. Everything that shares a Runtime runs on one thread.
//
// The rules for whatever takes a callback, here and throughout the core:
//  - It returns a Pending. Destroying that cancels the work, and the callback then never runs.
//  - The callback never runs before the starting call has returned, and runs at most once.
//  - The callback may destroy the Pending, so running it is the last thing that an operation does.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <string_view>
#include <utility>

#include "base/bytes.h"

namespace shardkeep {

using namespace std::chrono_literals;

// Monotonic, and meaningless to any other process.
using Time = std::chrono::steady_clock::time_point;
using Duration = std::chrono::steady_clock::duration;

class Operation {
 public:
  Operation() = default;
  Operation(const Operation&) = delete;
  Operation& operator=(const Operation&) = delete;
  virtual ~Operation() = default;
};
using Pending = std::unique_ptr<Operation>;

// Runs a stored callback that may destroy the object which stores it.
template <typename Function, typename... Args>
void finish(Function& callback, Args&&... args) {
  std::exchange(callback, nullptr)(std::forward<Args>(args)...);
}

class Clock {
 public:
  virtual ~Clock() = default;
  virtual Time now() const = 0;
  // Timers that are due at the same time fire in the order in which they were set.
  [[nodiscard]] virtual Pending after(Duration delay, std::function<void()> fire) = 0;
};

class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t next() { return engine_(); }
  uint64_t below(uint64_t bound) { return engine_() % bound; }
  template <typename Id>
  Id id() {
    return Id{engine_() | 1};
  }
  // Between half of `mean` and one and a half times it.
  Duration around(Duration mean) { return mean / 2 + Duration(below(mean.count() + 1)); }
  std::mt19937_64& engine() { return engine_; }

 private:
  std::mt19937_64 engine_;
};

// Counts what happened: for metrics, and for the simulator to confirm that rare branches are
// reached. Names are literals of the form "part.event".
class Counters {
 public:
  void add(std::string_view name, uint64_t amount = 1) { values_[name] += amount; }
  const std::map<std::string_view, uint64_t>& values() const { return values_; }

 private:
  std::map<std::string_view, uint64_t> values_;
};

struct Runtime {
  Clock& clock;
  Random& random;
  Counters& counters;
  BufferPool& buffers;
};

}  // namespace shardkeep

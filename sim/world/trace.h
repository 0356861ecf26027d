// The log of a simulated run, with one line for each event. Nothing is formatted while it is off.
#pragma once

#include <fmt/core.h>

#include <ostream>
#include <string_view>

#include "sim/world/scheduler.h"

namespace shardkeep::sim {

class Trace {
 public:
  explicit Trace(const Scheduler& scheduler) : scheduler_(scheduler) {}

  void write_to(std::ostream* out) { out_ = out; }
  bool is_on() const { return out_ != nullptr; }

  // Long numbers are shortened: an id to "#3fa1", a ballot to its counter and "b2.3fa1".
  template <typename... Args>
  void say(fmt::format_string<Args...> format, Args&&... args) {
    if (is_on()) write(fmt::format(format, std::forward<Args>(args)...));
  }

 private:
  void write(std::string_view line);

  const Scheduler& scheduler_;
  std::ostream* out_ = nullptr;
};

}  // namespace shardkeep::sim

// One process's record of its calls and answers, in the format of docs/testing/history.md.
#pragma once

#include <boost/json/object.hpp>
#include <chrono>
#include <string>

#include "backend.h"

namespace shardkeep::load {

using Clock = std::chrono::steady_clock;  // CLOCK_MONOTONIC.
using CallId = uint64_t;

inline int64_t to_ns(Time time) {
  return std::chrono::nanoseconds(time.time_since_epoch()).count();
}

// Each line is one write(), so SIGKILL loses none. For one thread.
class History {
 public:
  explicit History(const std::string& path);
  History(const History&) = delete;
  ~History();

  // To be called before the call is made.
  CallId call(const char* name, boost::json::object keys);
  void answer(CallId id, Time time, boost::json::object keys);
  void note(Time time, boost::json::object keys);

 private:
  int file_;
  CallId last_id_ = 0;
};

}  // namespace shardkeep::load

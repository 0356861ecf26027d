// Decides when a class of traffic leaves the connection that all classes share.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "io/net/limits.h"
#include "wire/traffic_class.h"

namespace shardkeep::net {

// The shared connection is the interactive class's, and the background class always has its own.
inline bool begins_on_shared_connection(TrafficClass traffic) {
  return traffic != TrafficClass::kInteractive && traffic != TrafficClass::kBackground;
}

// A new connection loses about five round trips to TCP's slow start, so a run must have lasted for
// many more than that.
inline constexpr int kLongRunRoundTrips = 64;

// The calls of one class on one connection since they last paused.
class Run {
 public:
  void begin_call(Time now, size_t bytes) {
    if (open_calls_++ == 0) {
      first_asked_ = now;
      if (now - last_end_ > kPauseThatEndsARun) {
        bytes_ = 0;
        began_ = now;
      }
    }
    bytes_ += bytes;
    lasted_ = now - began_;
  }
  void end_call(Time now) {
    --open_calls_;
    last_end_ = now;
    if (const auto asked = std::exchange(first_asked_, {}))
      round_trip_ = std::min(now - *asked, round_trip_.value_or(Duration::max()));
  }
  // It then counts afresh, so a connection that fails to open is not tried again for every call.
  bool has_become_long() {
    const Duration least = std::max(kLongRunTime, kLongRunRoundTrips * round_trip_.value_or(0s));
    return bytes_ > kLongRunBytes && lasted_ > least && std::exchange(bytes_, 0) > 0;
  }

 private:
  size_t bytes_ = 0;
  size_t open_calls_ = 0;
  Time began_{};
  Duration lasted_{};  // Until its latest call began.
  Time last_end_{};
  std::optional<Time> first_asked_;     // Of the open calls, until one of them has ended.
  std::optional<Duration> round_trip_;  // The least that such a call took.
};

}  // namespace shardkeep::net

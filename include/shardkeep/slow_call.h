// What ClientOptions::on_slow_call is told.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "shardkeep/result.h"

namespace shardkeep {

// Calls on one session share requests, so this covers all that the client awaited for that session
// during the call. Requests that took less than a hundredth of `slow_after` are left out. Time that
// no phase explains was spent in such requests, in this process, or between attempts.
struct SlowCall {
  struct Part {
    std::string name;
    std::chrono::microseconds time{};  // For so long, at least one of its requests was awaited.
  };

  std::string call;     // As in the counters: "resume", "write", "read" and so on.
  std::string session;  // Empty for a call that has none.
  std::chrono::microseconds time{};
  std::optional<ErrorCode> error = {};
  // Both have the longest first. The phases may overlap, and are "catalog" (a node that asks etcd,
  // or other nodes), "agreement", "listing", "reading" and "writing".
  std::vector<Part> phases = {};
  std::vector<Part> nodes = {};  // By their addresses.
};

}  // namespace shardkeep

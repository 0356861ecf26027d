// What a route is given: the request, its caller, and the ways to answer.
#pragma once

#include <boost/json/object.hpp>
#include <map>

#include "app/serve/callers.h"
#include "app/serve/exchange.h"
#include "app/serve/memory.h"
#include "app/serve/target.h"

namespace shardkeep::serve {

inline constexpr std::string_view kGenerationHeader = "Shardkeep-Generation";
inline constexpr std::string_view kBytes = "application/octet-stream";

struct Request {
  HttpExchange& exchange;
  Fiber& fiber;
  const RequestTarget& target;
  std::map<std::string_view, std::string> path;  // By the names in the route's pattern.
  Caller& caller;
  Memory& memory;
  std::chrono::milliseconds timeout;
  Deadline deadline = Deadline::clock::now() + timeout;

  const std::string& name() const { return path.at("name"); }
  uint32_t index() const;
  Snapshot snapshot() const;
  std::optional<uint64_t> generation() const;
  uint64_t required_generation() const;
  std::chrono::milliseconds time_left() const;
  // A long body has the whole timeout for each of its steps.
  void begin_a_step() { deadline = Deadline::clock::now() + timeout; }

  void report_generation(uint64_t generation);
  void answer(const boost::json::object& json, unsigned status = 200);
};

// A line of JSON, with its end.
std::string line_of(const boost::json::object& json);

// Sends lines as a part of a longer answer.
void send_text(Request& request, std::string_view lines);

// Answers with a line of JSON for each item.
template <typename Items, typename Describe>
void send_lines(Request& request, const Items& items, Describe describe) {
  std::string lines;
  for (const auto& item : items) {
    lines += line_of(describe(item));
    if (lines.size() >= 64 * kKiB) send_text(request, std::exchange(lines, {}));
  }
  send_text(request, lines);
}

}  // namespace shardkeep::serve

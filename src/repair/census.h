// Asks every holder of a session what it has. Unlike a reader's survey, it waits for all of them,
// and keeps their answers apart. It is also the steward's own probe of those that seem down.
#pragma once

#include <boost/container/flat_map.hpp>
#include <map>
#include <optional>
#include <vector>

#include "repair/workshop.h"

namespace shardkeep::repair {

// One node's part in one slot.
struct Stock {
  enum class Answer : uint8_t { kSilent, kEmpty, kListed };

  NodeId node{};
  Answer answer = Answer::kSilent;
  Incarnation incarnation{};
  boost::container::flat_map<RecordId, bool> records;  // Whether it has the fragment too.

  bool is_listed() const { return answer == Answer::kListed; }
  bool is_silent() const { return answer == Answer::kSilent; }
  bool has_header(RecordId id) const { return find(id) != records.end(); }
  bool has_fragment(RecordId id) const {
    const auto found = find(id);
    return found != records.end() && found->second;
  }

 private:
  // A visit asks this some hundred times for each block, and most slots have no gaps.
  decltype(records)::const_iterator find(RecordId id) const {
    if (records.empty()) return records.end();
    const size_t guess = id.number - records.begin()->first.number;
    const bool hit = guess < records.size() && records.nth(guess)->first == id;
    return hit ? records.nth(guess) : records.find(id);
  }
};

// The old holder and the new one, even if the slot is `reversed`.
struct SlotStock {
  Stock holder;
  std::optional<Stock> incoming;
};

struct ExtentStock {
  uint32_t from = 0;  // Earlier records were not asked about.
  std::vector<SlotStock> slots;
  std::map<RecordId, wire::RecordHeader> headers;  // All that anyone has, in the log or not.
};

struct Census {
  uint64_t stamp = 0;
  std::map<ExtentId, ExtentStock> extents;
};

// The first record to ask about, in each extent that is to be asked about at all.
using Scope = std::map<ExtentId, uint32_t>;

// The slots remember the stamp, unless it is 0: see trim.h. The manifest must outlive the work.
[[nodiscard]] Pending take_census(Workshop& shop, const wire::Manifest& manifest,
                                  const Scope& scope, uint64_t stamp,
                                  std::function<void(Census)> done);

wire::Slot unreversed(wire::Slot slot);

// Without headers.
wire::Request adopt_request(const wire::Manifest& manifest, const wire::Extent& extent, int slot);

}  // namespace shardkeep::repair

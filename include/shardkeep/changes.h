// What Session::await_changes reports.
#pragma once

#include <cstdint>
#include <vector>

namespace shardkeep {

// Both are of one moment, so they never show a part of a commit.
struct Changes {
  uint32_t length = 0;  // The number of blocks.
  // The blocks that were appended or overwritten, in rising order, and all below `length`. It is
  // empty after a mere truncation, demotion, new time to live or change of the owner.
  std::vector<uint32_t> indexes;

  bool operator==(const Changes&) const = default;
};

}  // namespace shardkeep

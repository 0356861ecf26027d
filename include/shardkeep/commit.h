// A commit: several changes to a session, which take effect together or not at all. See
// Session::commit.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "shardkeep/types.h"

namespace shardkeep {

inline constexpr size_t kMaxCommitBytes = size_t{1} << 30;
// The truncation, each write and each append count as one.
inline constexpr size_t kMaxCommitChanges = 16'384;

// A block that a commit overwrites. It keeps its name, and `critical` is as in WriteOptions.
struct BlockToWrite {
  uint32_t index = 0;
  std::span<const std::byte> data;
  std::optional<bool> critical = {};
};

// The changes apply in the order of these fields. So `writes` reach only blocks that the truncation
// keeps, and an append may take the name of a block that it removes.
struct Commit {
  std::optional<uint32_t> truncate = {};  // The number of blocks to keep.
  std::vector<BlockToWrite> writes = {};
  std::vector<BlockToAppend> appends = {};
};

// The outcome of a commit that has taken effect.
struct Committed {
  std::vector<uint32_t> indexes;  // Of its appends.
  bool is_protected = true;       // As in Truncation. It is true if the commit has none.
};

}  // namespace shardkeep

// Reads a batch of blocks into the caller's buffers, with a result for each.
//
// A batch is a burst like a stream, so it has a stream's priorities and gives way to single reads.
// Unlike a stream it has no order to keep, so a slow block holds up none of the others.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "core/session/read/reader.h"

namespace shardkeep {

// What was asked for and what has come of it. It outlives the operation, so that a batch which is
// cut short by its deadline, or by the closing of its handle, keeps the blocks that had arrived.
struct ReadBatch {
  explicit ReadBatch(std::vector<BlockToRead> blocks)
      : blocks(std::move(blocks)), results(this->blocks.size()) {}

  // Call this once the operation is gone. Blocks without a result take the error that ended it.
  Results<BlockInfo> conclude(const Status& end);

  const std::vector<BlockToRead> blocks;
  std::vector<std::optional<Result<BlockInfo>>> results;
  size_t started = 0;  // Blocks are started in order.
};

// Ends when every block has a result. It has no deadline of its own.
[[nodiscard]] Pending read_all(Context& context, Reader& reader, std::shared_ptr<ReadBatch> batch,
                               Callback<Ok> done);

}  // namespace shardkeep

// All that a node keeps on disk: its id, which is drawn at the first start.
#pragma once

#include <filesystem>

#include "app/daemon/file.h"
#include "base/ids.h"
#include "base/runtime.h"

namespace shardkeep {

// The lock ensures that only one process at a time uses the id.
struct StoredId {
  static Result<StoredId> open(const std::filesystem::path& path, Random& random);

  File lock;
  NodeId node{};
};

}  // namespace shardkeep

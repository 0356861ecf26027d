#pragma once

#include <filesystem>

#include "app/daemon/file.h"
#include "base/ids.h"
#include "base/runtime.h"

namespace shardkeep {

// All that a node keeps on disk: its id, drawn at the first start. One process at a time has it.
struct StoredId {
  static Result<StoredId> open(const std::filesystem::path& path, Random& random);

  File lock;
  NodeId node{};
};

}  // namespace shardkeep

// Reads a node's disk from outside. The node may be running.
#pragma once

#include <filesystem>

#include "tests/rig/arena.h"

namespace shardkeep::load {

// As `list_fragments`, for the disk in that node's folder. An offset is into `fragments_file`, and
// is `kInPieces` unless the fragment lies there in one piece.
Result<std::vector<FragmentLocation>> list_fragments_on_disk(const std::filesystem::path& node);
inline constexpr uint64_t kInPieces = UINT64_MAX;

inline std::filesystem::path fragments_file(const std::filesystem::path& node) {
  return node / "disk" / "fragments";
}

class DiskWatcher {
 public:
  // What has changed since the last call. Nothing has if the index cannot be read just now.
  FragmentWatcher::Changes look(const std::filesystem::path& node);

 private:
  std::vector<FragmentLocation> known_;
};

}  // namespace shardkeep::load

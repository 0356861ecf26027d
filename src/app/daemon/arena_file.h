// A node's arena as a file in shared memory, so that it outlives the process.
#pragma once

#include <filesystem>

#include "base/bytes.h"
#include "base/ids.h"
#include "io/file/file.h"

namespace shardkeep {

std::filesystem::path default_arena_path(NodeId node);

// The file is locked, private to this user, and faulted in at once, because a first touch costs
// more than coding a block.
class ArenaFile {
 public:
  // A new file is all zeros. One that is there already is left as it is, and must have this size.
  ArenaFile(const std::filesystem::path& path, size_t bytes);
  ~ArenaFile();

  ByteSpan memory() const { return memory_; }
  int descriptor() const { return file_.descriptor(); }
  bool is_at(const std::filesystem::path& path) const { return file_.is_at(path); }

 private:
  File lock_;  // Never mapped: a reader of /proc can keep a mapping, and its lock, past our exit.
  File file_;
  ByteSpan memory_;
};

}  // namespace shardkeep

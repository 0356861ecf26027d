// Maps a node's arena into this process, to watch it or to corrupt it.
#pragma once

#include <string>

#include "base/bytes.h"

namespace shardkeep::load {

// A whole file, shared with the other processes that have it mapped.
class MappedFile {
 public:
  explicit MappedFile(const std::string& path);
  ~MappedFile();
  MappedFile(const MappedFile&) = delete;
  MappedFile& operator=(const MappedFile&) = delete;

  // Empty if it could not be mapped; errno then says why.
  ByteSpan bytes() const { return bytes_; }

 private:
  ByteSpan bytes_;
};

}  // namespace shardkeep::load

// Reads and watches the small files that hold certificates and keys.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "shardkeep/result.h"

namespace shardkeep {

inline constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

// For text, which it gives without a byte order mark.
Result<std::string> read_small_file(const std::filesystem::path& path);

// Detects that files have changed and should be loaded again. It checks only when it is asked, and
// at most once a second.
class WatchedFiles {
 public:
  explicit WatchedFiles(std::vector<std::filesystem::path> paths);
  bool changed(Time now);

 private:
  size_t digest() const;

  std::vector<std::filesystem::path> paths_;
  size_t digest_;
  Time next_check_{};
};

}  // namespace shardkeep

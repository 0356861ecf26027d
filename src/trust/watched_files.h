#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "shardkeep/result.h"

namespace shardkeep {

Result<std::string> read_small_file(const std::filesystem::path& path);
// Readers see the old text or the new. A secret is readable by this user alone.
enum class Secrecy : uint8_t { kPublic, kSecret };
Status replace_file(const std::filesystem::path& path, std::string_view text, Secrecy secrecy);

// Tells when files should be loaded again. It looks only when asked, and at most once a second.
class WatchedFiles {
 public:
  explicit WatchedFiles(std::vector<std::filesystem::path> paths);
  bool changed(Time now);

 private:
  size_t digest() const;

  std::vector<std::filesystem::path> paths_;
  size_t digest_;
  Time next_look_{};
};

}  // namespace shardkeep

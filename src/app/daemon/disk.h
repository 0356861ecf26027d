// Puts folders and small files on disk.
#pragma once

#include <filesystem>
#include <string_view>

#include "shardkeep/result.h"

namespace shardkeep {

void make_directories(const std::filesystem::path& path);

// After a power loss the file is as it was before, or has all of `text`.
Status write_durably(const std::filesystem::path& path, std::string_view text);

}  // namespace shardkeep

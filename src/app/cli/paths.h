// What a path in a flag or a configuration file means.
#pragma once

#include <filesystem>
#include <string>

namespace shardkeep::cli {

// An absolute path. `~` is the user's home, and a relative path starts at `base`. Throws FatalError
// if the working directory has something else of that name, since that may be where the data is.
std::string resolve_path(const std::string& given, const std::filesystem::path& base = {});

}  // namespace shardkeep::cli

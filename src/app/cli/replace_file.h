// Replaces a file whole or not at all, so that a download that fails leaves the last good copy.
#pragma once

#include <cstdio>
#include <filesystem>
#include <functional>
#include <optional>

namespace shardkeep::cli {

// Follows symbolic links to a regular file, or to where one would be created. Gives nothing for
// what can only be written in place, such as a pipe, a device or /dev/stdout.
std::optional<std::filesystem::path> replaceable_file(std::filesystem::path path);

// `write` fills a draft that no other user can read, which then takes the file's place and its
// permissions. Throws FatalError, and leaves the file as it was if anything throws.
void replace_file(const std::filesystem::path& path, const std::function<void(FILE*)>& write);

}  // namespace shardkeep::cli

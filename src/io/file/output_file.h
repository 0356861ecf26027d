// The one way to write a file. It is replaced whole or not at all, even if the power fails.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string_view>
#include <system_error>

#include "io/file/file.h"

namespace shardkeep {

// A file that is replaced keeps its owner, its group and its permissions.
struct Permissions {
  mode_t if_new = 0666;  // Less the umask.
  mode_t at_most = 0777;
};
inline constexpr Permissions kPrivateIfNew{.if_new = 0600};
inline constexpr Permissions kSecret{.if_new = 0600, .at_most = 0600};

// Follows symbolic links to a regular file, or to where one would be created. Gives nothing for
// what can only be written in place, such as a pipe, a device or /dev/stdout.
std::optional<std::filesystem::path> replaceable_file(std::filesystem::path path);

// Like fsync(2), but it succeeds for what has no disk, such as a pipe.
bool flush_to_disk(int descriptor);

// Writes go to a draft, which takes the file's place at `commit` and vanishes otherwise. What
// cannot be replaced is written in place. Both calls return false and set errno if they fail.
class OutputFile {
 public:
  OutputFile() = default;
  OutputFile(const OutputFile&) = delete;
  ~OutputFile() { close(); }

  [[nodiscard]] bool open(const std::filesystem::path& path, Permissions permissions = {});
  int descriptor() const { return file_ ? file_->descriptor() : -1; }
  // After this, the bytes and the name are on disk.
  [[nodiscard]] bool commit();
  void close();

 private:
  bool adopt(int descriptor);
  bool take_permissions() const;
  bool flush_folder() const;

  std::optional<File> file_;
  Permissions permissions_;
  std::filesystem::path target_;  // Empty if it is written in place.
  std::filesystem::path draft_;   // Empty while the draft has no name.
};

Status replace_file(const std::filesystem::path& path, std::string_view text,
                    Permissions permissions);

}  // namespace shardkeep

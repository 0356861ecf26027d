#include "app/daemon/disk.h"

#include <fcntl.h>
#include <unistd.h>

#include <system_error>

#include "app/daemon/fatal_error.h"
#include "app/daemon/file.h"

namespace shardkeep {

void make_directories(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (!error) return;
  errno = error.value();
  throw FatalError(file_error("create", path));
}

Status write_durably(const std::filesystem::path& path, std::string_view text) {
  const std::string draft = path.string() + ".new";
  const auto file = File::open(draft, O_WRONLY | O_CREAT | O_TRUNC);
  if (!file) return file.error();
  if (write(file->descriptor(), text.data(), text.size()) != std::ssize(text) ||
      fsync(file->descriptor()) != 0 || rename(draft.c_str(), path.c_str()) != 0) {
    return file_error("write", path);
  }
  const auto folder = File::open(path.parent_path(), O_RDONLY | O_DIRECTORY);
  if (!folder) return folder.error();
  if (fsync(folder->descriptor()) != 0) return file_error("sync", path.parent_path());
  return Ok{};
}

}  // namespace shardkeep

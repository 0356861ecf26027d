#include "app/daemon/file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <system_error>

#include "app/daemon/fatal_error.h"

namespace shardkeep {

Result<File> File::open(const std::filesystem::path& path, int flags) {
  const int descriptor = ::open(path.c_str(), flags | O_CLOEXEC, 0600);
  if (descriptor < 0) return file_error("open", path);
  return File(descriptor);
}

File::~File() {
  if (descriptor_ >= 0) close(descriptor_);
}

bool File::try_lock() const { return flock(descriptor_, LOCK_EX | LOCK_NB) == 0; }

bool File::is_at(const std::filesystem::path& path) const {
  struct stat ours {};
  struct stat there {};
  return fstat(descriptor_, &ours) == 0 && stat(path.c_str(), &there) == 0 &&
         ours.st_dev == there.st_dev && ours.st_ino == there.st_ino;
}

Error file_error(std::string_view action, const std::filesystem::path& path) {
  return {ErrorCode::kInvalid, fmt::format("cannot {} {}: {}", action, path.string(),
                                           std::generic_category().message(errno))};
}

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

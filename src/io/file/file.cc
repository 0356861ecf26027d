#include "io/file/file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <system_error>

namespace shardkeep {
namespace {

ErrorCode code_of(int error) {
  switch (error) {
    case ENOSPC:
    case EDQUOT:
      return ErrorCode::kFull;
    // The machine is short of something.
    case EAGAIN:
    case EBUSY:
    case EINTR:
    case EMFILE:
    case ENFILE:
    case ENOBUFS:
    case ENOLCK:
    case ENOMEM:
    // The device or the file server fails, or the kernel has made the volume read-only for that.
    case EHOSTDOWN:
    case EIO:
    case ENODATA:
    case ENOTCONN:
    case EROFS:
    case ESTALE:
    case ETIMEDOUT:
      return ErrorCode::kUnavailable;
    default:
      return ErrorCode::kInvalid;
  }
}

}  // namespace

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
  return file_error(action, path, {errno, std::generic_category()});
}

Error file_error(std::string_view action, const std::filesystem::path& path,
                 std::error_code error) {
  return {code_of(error.value()),
          fmt::format("cannot {} {}: {}", action, path.string(), error.message())};
}

Status make_directories(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  return error ? Status(file_error("create", path, error)) : Ok{};
}

bool write_all(int descriptor, std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t written = write(descriptor, bytes.data(), bytes.size());
    if (written < 0 && errno != EINTR) return false;
    if (written > 0) bytes = bytes.subspan(written);
  }
  return true;
}

}  // namespace shardkeep

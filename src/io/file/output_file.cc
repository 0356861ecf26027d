#include "io/file/output_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <charconv>
#include <random>
#include <vector>

namespace shardkeep {
namespace {

namespace fs = std::filesystem;

constexpr int kMostLinks = 40;  // As in Linux.
constexpr const char* kAccessList = "system.posix_acl_access";

fs::path folder_of(const fs::path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
}

fs::path name_beside(const fs::path& path) {
  return folder_of(path) / fmt::format(".shardkeep-{:x}.part", std::random_device()());
}

// The draft may have inherited a list from its folder, which the old file need not have.
bool copy_access_list(const fs::path& from, int to) {
  std::vector<char> list(XATTR_SIZE_MAX);
  const ssize_t bytes = getxattr(from.c_str(), kAccessList, list.data(), list.size());
  if (bytes > 0) return fsetxattr(to, kAccessList, list.data(), bytes, 0) == 0;
  return fremovexattr(to, kAccessList) == 0 || errno == ENODATA || errno == ENOTSUP;
}

// It stops at a link in /proc. That stands for an open descriptor, whose owner would not see a new
// file.
fs::path end_of_links(fs::path path) {
  std::error_code error;
  for (int links = 0; links < kMostLinks && fs::is_symlink(path, error); ++links) {
    if (fs::canonical(folder_of(path), error).string().starts_with("/proc/")) break;
    path = folder_of(path) / fs::read_symlink(path, error);
  }
  return path;
}

// The descriptor that a path such as /dev/stdout stands for, if a shell has redirected it to a
// file. To open that anew would erase what `>>` keeps, or what earlier commands have written.
std::optional<int> redirected_descriptor(const fs::path& path) {
  const std::string name = end_of_links(path).filename();
  int descriptor = -1;
  std::from_chars(name.data(), name.data() + name.size(), descriptor);
  std::error_code error;
  const bool is_ours = fs::is_regular_file(path, error) &&
                       fs::equivalent(path, fmt::format("/proc/self/fd/{}", descriptor), error);
  if (is_ours && (descriptor == STDOUT_FILENO || descriptor == STDERR_FILENO ||
                  (fcntl(descriptor, F_GETFL) & O_APPEND) != 0)) {
    return descriptor;
  }
  return std::nullopt;
}

}  // namespace

std::optional<fs::path> replaceable_file(fs::path path) {
  // The kernel may refuse to follow a link, such as another user's in /tmp. That must still hold.
  if (struct stat about{}; stat(path.c_str(), &about) != 0 && errno != ENOENT) return std::nullopt;
  path = end_of_links(path);
  std::error_code error;
  const fs::file_status status = fs::symlink_status(path, error);
  if (!path.has_filename() || (fs::exists(status) && !fs::is_regular_file(status)))
    return std::nullopt;
  return path;
}

bool flush_to_disk(int descriptor) { return fsync(descriptor) == 0 || errno == EINVAL; }

// Where the file system allows it, the draft has no name until it is complete. It then vanishes
// however the program ends. It is never open to more users than the finished file will be.
bool OutputFile::open(const fs::path& path, Permissions permissions) {
  constexpr int kToWrite = O_WRONLY | O_CLOEXEC;
  const auto target = replaceable_file(path);
  if (!target) {
    const std::optional<int> redirected = redirected_descriptor(path);
    return adopt(redirected ? fcntl(*redirected, F_DUPFD_CLOEXEC, 0)
                            : ::open(path.c_str(), kToWrite | O_TRUNC));
  }
  std::error_code no_folder;
  target_ = fs::absolute(*target, no_folder);
  if (no_folder) return false;
  permissions_ = permissions;
  const mode_t mode = access(target_.c_str(), F_OK) == 0 ? 0600 : permissions.if_new;
  if (access("/proc/self/fd", F_OK) == 0 &&
      adopt(::open(folder_of(target_).c_str(), kToWrite | O_TMPFILE, mode))) {
    return true;
  }
  const fs::path name = name_beside(target_);
  if (!adopt(::open(name.c_str(), kToWrite | O_CREAT | O_EXCL, mode))) return false;
  draft_ = name;
  return true;
}

bool OutputFile::commit() {
  if (target_.empty()) return flush_to_disk(descriptor());
  if (!take_permissions() || !flush_to_disk(descriptor())) return false;
  if (draft_.empty()) {
    const fs::path name = name_beside(target_);
    const std::string link = fmt::format("/proc/self/fd/{}", descriptor());
    if (linkat(AT_FDCWD, link.c_str(), AT_FDCWD, name.c_str(), AT_SYMLINK_FOLLOW) != 0)
      return false;
    draft_ = name;
  }
  if (rename(draft_.c_str(), target_.c_str()) != 0) return false;
  draft_.clear();
  return flush_folder();
}

void OutputFile::close() {
  if (!draft_.empty()) unlink(draft_.c_str());
  draft_.clear();
  file_.reset();
}

bool OutputFile::adopt(int descriptor) {
  if (descriptor >= 0) file_.emplace(descriptor);
  return descriptor >= 0;
}

// If the old group cannot be kept, its permissions would go to another group, so they are dropped.
// Some file systems have no modes, and a draft whose mode cannot be set stays private.
bool OutputFile::take_permissions() const {
  struct stat old {};
  if (stat(target_.c_str(), &old) != 0) return errno == ENOENT;
  const int draft = descriptor();
  const bool keeps_group =
      fchown(draft, old.st_uid, old.st_gid) == 0 || fchown(draft, -1, old.st_gid) == 0;
  if (!keeps_group || !copy_access_list(target_, draft)) old.st_mode &= ~S_IRWXG;
  fchmod(draft, old.st_mode & permissions_.at_most);
  return true;
}

// A folder that may be written and not read cannot be opened.
bool OutputFile::flush_folder() const {
  const auto folder = File::open(folder_of(target_), O_RDONLY | O_DIRECTORY);
  return folder ? flush_to_disk(folder->descriptor()) : syncfs(descriptor()) == 0;
}

Status replace_file(const fs::path& path, std::string_view text, Permissions permissions) {
  OutputFile file;
  const bool is_written = file.open(path, permissions) &&
                          write_all(file.descriptor(), std::as_bytes(std::span(text))) &&
                          file.commit();
  return is_written ? Status(Ok{}) : file_error("write", path);
}

}  // namespace shardkeep

#include "app/cli/replace_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <memory>
#include <random>

#include "app/daemon/fatal_error.h"
#include "app/daemon/file.h"
#include "base/runtime.h"

namespace shardkeep::cli {
namespace {

namespace fs = std::filesystem;

constexpr int kMostLinks = 40;  // As in Linux.

fs::path folder_of(const fs::path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
}

// If the old group cannot be kept, its permissions would go to another group, so they are dropped.
void take_permissions(int draft, const fs::path& path) {
  struct stat old {};
  if (stat(path.c_str(), &old) != 0) {
    const mode_t mask = umask(0077);
    umask(mask);
    old.st_mode = 0666 & ~mask;
  } else if (fchown(draft, old.st_uid, old.st_gid) != 0 && fchown(draft, -1, old.st_gid) != 0) {
    old.st_mode &= ~S_IRWXG;
  }
  fchmod(draft, old.st_mode & 0777);
}

}  // namespace

std::optional<fs::path> replaceable_file(fs::path path) {
  // The kernel may refuse to follow a link, such as another user's in /tmp. That must still hold.
  if (struct stat about{}; stat(path.c_str(), &about) != 0 && errno != ENOENT) return std::nullopt;
  std::error_code error;
  for (int links = 0; links < kMostLinks && fs::is_symlink(path, error); ++links) {
    // A link in /proc stands for an open descriptor, whose owner would not see a new file.
    if (fs::canonical(folder_of(path), error).string().starts_with("/proc/")) return std::nullopt;
    path = folder_of(path) / fs::read_symlink(path, error);
  }
  const fs::file_status status = fs::symlink_status(path, error);
  if (fs::exists(status) && !fs::is_regular_file(status)) return std::nullopt;
  return path;
}

// Where the file system allows it, the draft has no name until it is complete. It then vanishes
// however the program ends.
void replace_file(const fs::path& path, const std::function<void(FILE*)>& write) {
  const auto require = [&](bool succeeded) {
    if (!succeeded) throw FatalError(file_error("write", path));
  };
  const fs::path name =
      folder_of(path) / fmt::format(".shardkeep-{:x}.part", std::random_device()());
  int draft = access("/proc/self/fd", F_OK) == 0
                  ? open(folder_of(path).c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600)
                  : -1;
  bool has_name = draft < 0;
  if (has_name) draft = open(name.c_str(), O_CREAT | O_EXCL | O_WRONLY | O_CLOEXEC, 0600);
  require(draft >= 0);
  const Pending clean_up = on_destruction([&] {
    if (has_name) unlink(name.c_str());
  });
  const std::unique_ptr<FILE, int (*)(FILE*)> stream(fdopen(draft, "w"), fclose);
  require(stream != nullptr);

  write(stream.get());
  require(fflush(stream.get()) == 0);
  take_permissions(draft, path);
  if (!has_name) {
    const std::string descriptor = fmt::format("/proc/self/fd/{}", draft);
    require(linkat(AT_FDCWD, descriptor.c_str(), AT_FDCWD, name.c_str(), AT_SYMLINK_FOLLOW) == 0);
    has_name = true;
  }
  require(rename(name.c_str(), path.c_str()) == 0);
}

}  // namespace shardkeep::cli

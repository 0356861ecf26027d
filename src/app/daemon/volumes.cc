#include "app/daemon/volumes.h"

#include <dirent.h>
#include <fmt/core.h>
#include <mntent.h>
#include <sys/stat.h>

#include <algorithm>
#include <memory>
#include <set>

#include "app/daemon/fatal_error.h"
#include "io/crypto/watched_files.h"
#include "io/file/output_file.h"

namespace shardkeep {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMounted = "/proc/self/mounts";

fs::path without_links(const fs::path& path) {
  std::error_code error;
  const fs::path real = fs::weakly_canonical(path, error);
  return error ? path : real;
}

bool contains(const fs::path& folder, const fs::path& path) {
  const fs::path real = without_links(path);
  return folder.is_absolute() && std::ranges::mismatch(folder, real).in1 == folder.end();
}

// The mount points of the table that lie above the path, the innermost last.
std::set<fs::path> points_above(const fs::path& path, const char* table) {
  std::set<fs::path> points;
  const std::unique_ptr<FILE, int (*)(FILE*)> file(setmntent(table, "re"), endmntent);
  while (const mntent* entry = file ? getmntent(file.get()) : nullptr) {
    fs::path point = (fs::path(entry->mnt_dir) / "").parent_path();
    // The kernel's table has no links, and looking at each of its volumes could hang.
    if (point.is_absolute() && table != kMounted) point = without_links(point);
    if (contains(point, path)) points.insert(point);
  }
  return points;
}

// As systemd does for the folders that a service may write. The parent's entry has the inode of
// what lies beneath a mount.
bool is_bound_onto_itself(const fs::path& point) {
  struct stat mounted {};
  struct stat parent {};
  if (stat(point.c_str(), &mounted) != 0 || stat(point.parent_path().c_str(), &parent) != 0 ||
      mounted.st_dev != parent.st_dev) {
    return false;
  }
  const std::unique_ptr<DIR, int (*)(DIR*)> folder(opendir(point.parent_path().c_str()), closedir);
  while (const dirent* entry = folder ? readdir(folder.get()) : nullptr) {
    if (point.filename() == entry->d_name) return entry->d_ino == mounted.st_ino;
  }
  return false;
}

std::set<fs::path> volumes_above(const fs::path& path) {
  std::set<fs::path> points = points_above(path, kMounted);
  std::erase_if(points, is_bound_onto_itself);
  return points;
}

fs::path noted_in(const fs::path& note) {
  const auto text = read_small_file(note);
  return text ? *text : "";
}

}  // namespace

void require_its_volume(const fs::path& file, const fs::path& note) {
  const std::set<fs::path> mounted = volumes_above(file);
  const auto require = [&](const fs::path& point, const fs::path& source) {
    if (point == "/" || mounted.empty() || mounted.contains(point)) return;
    throw FatalError(ErrorCode::kUnavailable,
                     fmt::format("{} belongs on the volume {}, which is not mounted: mount it, or "
                                 "take it out of {} if it has gone for good",
                                 file.parent_path().string(), point.string(), source.string()));
  };
  if (const fs::path point = noted_in(note); contains(point, file)) require(point, note);
  if (std::error_code error; fs::exists(file, error)) return;
  for (const fs::path& point : points_above(file, _PATH_MNTTAB)) require(point, _PATH_MNTTAB);
}

void note_its_volume(const fs::path& folder, const fs::path& note) {
  const std::set<fs::path> mounted = volumes_above(folder);
  if (mounted.empty() || noted_in(note) == *mounted.rbegin()) return;
  or_throw(replace_file(note, mounted.rbegin()->string(), kPrivateIfNew));
}

}  // namespace shardkeep

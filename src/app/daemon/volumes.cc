#include "app/daemon/volumes.h"

#include <fmt/core.h>
#include <mntent.h>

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
    const fs::path point = (fs::path(entry->mnt_dir) / "").parent_path();
    if (contains(point, path)) points.insert(point);
  }
  return points;
}

fs::path noted_in(const fs::path& note) {
  const auto text = read_small_file(note);
  return text ? *text : "";
}

}  // namespace

void require_its_volume(const fs::path& file, const fs::path& note) {
  if (std::error_code error; fs::exists(file, error)) return;
  const std::set<fs::path> mounted = points_above(file, kMounted);
  const auto require = [&](const fs::path& point, const fs::path& source) {
    if (point == "/" || mounted.empty() || mounted.contains(point)) return;
    throw FatalError(ErrorCode::kUnavailable,
                     fmt::format("{} belongs on the volume {}, which is not mounted: mount it, or "
                                 "take it out of {} if it has gone for good",
                                 file.parent_path().string(), point.string(), source.string()));
  };
  for (const fs::path& point : points_above(file, _PATH_MNTTAB)) require(point, _PATH_MNTTAB);
  if (const fs::path point = noted_in(note); contains(point, file)) require(point, note);
}

void note_its_volume(const fs::path& folder, const fs::path& note) {
  const std::set<fs::path> mounted = points_above(folder, kMounted);
  if (mounted.empty() || noted_in(note) == *mounted.rbegin()) return;
  or_throw(replace_file(note, mounted.rbegin()->string(), kPrivateIfNew));
}

}  // namespace shardkeep

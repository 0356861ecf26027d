#include "app/daemon/volumes.h"

#include <fmt/core.h>
#include <mntent.h>

#include <algorithm>
#include <fstream>
#include <memory>
#include <sstream>
#include <vector>

#include "app/daemon/fatal_error.h"
#include "io/crypto/watched_files.h"
#include "io/file/output_file.h"

namespace shardkeep {
namespace {

namespace fs = std::filesystem;

// A path within the file system on a device.
struct DevicePath {
  bool operator==(const DevicePath&) const = default;

  std::string device;
  fs::path path;
};

struct Mount {
  DevicePath place_of(const fs::path& path) const {
    return {root.device, plain_path(root.path / path.lexically_relative(point))};
  }

  fs::path point;
  DevicePath root;
};

fs::path without_links(const fs::path& path) {
  std::error_code error;
  const fs::path real = fs::weakly_canonical(path, error);
  return plain_path(error ? path : real);
}

bool contains(const fs::path& folder, const fs::path& path) {
  return std::ranges::mismatch(folder, path).in1 == folder.end();
}

// The kernel writes a space as \040.
std::string unescaped(std::string text) {
  for (size_t at = text.find('\\'); at != std::string::npos; at = text.find('\\', at + 1))
    text.replace(at, 4, 1, static_cast<char>(std::stoi(text.substr(at + 1, 3), nullptr, 8)));
  return text;
}

// The mounts on the way to a path, the innermost last. Those that bind a folder onto itself are
// left out: systemd makes one for each folder that a service may write.
std::vector<Mount> mounts_above(const fs::path& real) {
  std::vector<Mount> all;
  std::ifstream table("/proc/self/mountinfo");
  for (std::string line, id, device, root, point; std::getline(table, line);) {
    std::istringstream(line) >> id >> id >> device >> root >> point;
    if (contains(unescaped(point), real))
      all.push_back({unescaped(point), {device, unescaped(root)}});
  }
  std::ranges::stable_sort(all, {}, &Mount::point);
  std::vector<Mount> mounts;
  for (const Mount& mount : all) {
    if (mounts.empty() || mounts.back().place_of(mount.point) != mount.root)
      mounts.push_back(mount);
  }
  return mounts;
}

std::vector<fs::path> listed_points_above(const fs::path& real) {
  std::vector<fs::path> points;
  const std::unique_ptr<FILE, int (*)(FILE*)> file(setmntent(_PATH_MNTTAB, "re"), endmntent);
  while (const mntent* entry = file ? getmntent(file.get()) : nullptr) {
    if (!fs::path(entry->mnt_dir).is_absolute()) continue;
    const fs::path point = without_links(entry->mnt_dir);
    if (point == "/" || !contains(point, real)) continue;
    const fs::path source = entry->mnt_fsname;
    if (!source.is_absolute() || without_links(source) != point) points.push_back(point);
  }
  return points;
}

std::string noted_in(const fs::path& note) {
  const auto text = read_small_file(note);
  return text ? *text : "";
}

std::string note_for(const fs::path& folder) {
  const std::string place = place_on_volume(folder);
  return place.empty() ? "" : fmt::format("{}\n{}\n", plain_path(folder), place);
}

}  // namespace

std::string plain_path(const fs::path& folder) {
  return (fs::absolute(folder).lexically_normal() / "").parent_path();
}

std::string place_on_volume(const fs::path& folder) {
  const fs::path real = without_links(folder);
  const std::vector<Mount> mounts = mounts_above(real);
  return mounts.empty() || mounts.back().point == "/" ? "" : mounts.back().place_of(real).path;
}

void require_its_volume(const fs::path& file, const fs::path& note) {
  const std::string folder = plain_path(file.parent_path());
  const std::string noted = noted_in(note);
  const std::string place = place_on_volume(folder);
  std::error_code error;
  const bool exists = fs::exists(file, error);
  // A volume that is missing makes the place longer, and a drive of its own makes it shorter.
  const bool has_moved =
      exists && !place.empty() && (place == "/" || noted.ends_with(place + "\n"));
  if (noted.starts_with(folder + "\n") && noted != note_for(folder) && !has_moved) {
    throw FatalError(ErrorCode::kUnavailable,
                     fmt::format("{} belongs on a volume which is not mounted: mount it, or delete "
                                 "{} if it has moved or gone for good",
                                 folder, note.string()));
  }
  if (exists) return;
  const fs::path real = without_links(folder);
  const std::vector<Mount> mounts = mounts_above(real);
  for (const fs::path& point : listed_points_above(real)) {
    if (mounts.empty() || std::ranges::count(mounts, point, &Mount::point) > 0) continue;
    throw FatalError(ErrorCode::kUnavailable,
                     fmt::format("{} belongs on the volume {}, which is not mounted: mount it, or "
                                 "take it out of {} if it has gone for good",
                                 folder, point.string(), _PATH_MNTTAB));
  }
}

void note_its_volume(const fs::path& folder, const fs::path& note) {
  const std::string text = note_for(folder);
  if (noted_in(note) != text) or_throw(replace_file(note, text, kPrivateIfNew));
}

}  // namespace shardkeep

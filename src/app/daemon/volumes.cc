#include "app/daemon/volumes.h"

#include <fmt/core.h>
#include <mntent.h>

#include <algorithm>
#include <fstream>
#include <iomanip>
#include <memory>
#include <sstream>
#include <vector>

#include "app/daemon/fatal_error.h"
#include "base/hash.h"
#include "io/crypto/watched_files.h"
#include "io/drive/drive.h"
#include "io/file/output_file.h"

namespace shardkeep {
namespace {

namespace fs = std::filesystem;

// Both are in `dir`. The second is the operator's word, for one start.
constexpr const char* kNote = "volumes";
constexpr const char* kMoved = "moved";

// The same for each way to spell it, short of links.
std::string plain_path(const fs::path& folder) {
  return (fs::absolute(folder).lexically_normal() / "").parent_path();
}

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

std::vector<fs::path> listed_points_above(const fs::path& real, bool with_manual_ones) {
  std::vector<fs::path> points;
  const std::unique_ptr<FILE, int (*)(FILE*)> file(setmntent(_PATH_MNTTAB, "re"), endmntent);
  while (const mntent* entry = file ? getmntent(file.get()) : nullptr) {
    if (!fs::path(entry->mnt_dir).is_absolute()) continue;
    if (!with_manual_ones && hasmntopt(entry, MNTOPT_NOAUTO) != nullptr) continue;
    const fs::path point = without_links(entry->mnt_dir);
    if (point == "/" || !contains(point, real)) continue;
    const fs::path source = entry->mnt_fsname;
    if (!source.is_absolute() || without_links(source) != point) points.push_back(point);
  }
  return points;
}

bool is_there(const fs::path& file) {
  std::error_code error;
  return fs::exists(file, error);
}

// The file may be an old copy, unless nothing mounts that volume at a boot.
void require_listed_volumes(const fs::path& file) {
  const bool is_missing = !is_there(file);
  const fs::path real = without_links(file.parent_path());
  const std::vector<Mount> mounts = mounts_above(real);
  for (const fs::path& point : listed_points_above(real, is_missing)) {
    if (mounts.empty() || std::ranges::count(mounts, point, &Mount::point) > 0) continue;
    throw FatalError(ErrorCode::kUnavailable,
                     fmt::format("{} belongs on the volume {}, which is not mounted: mount it, or "
                                 "take it out of {} if it has gone for good",
                                 plain_path(file.parent_path()), point.string(), _PATH_MNTTAB));
  }
}

struct FolderPlace {
  bool operator==(const FolderPlace&) const = default;

  // A container has the same mounts either way, but a missing one makes the path longer.
  bool has_gained_a_volume_since(const FolderPlace& earlier) const {
    return mounts > earlier.mounts ||
           (mounts == earlier.mounts && (path == "/" || earlier.path.ends_with(path)));
  }

  // Within its volume, or empty on the root file system. With a drive at /mnt/ssd, that of
  // /mnt/ssd/node is /node. It is the same on a new drive, and another while none is mounted.
  std::string path;
  size_t mounts = 0;
};

FolderPlace place_of(const fs::path& folder) {
  const fs::path real = without_links(folder);
  std::vector<Mount> mounts = mounts_above(real);
  std::erase_if(mounts, [](const Mount& mount) { return mount.point == "/"; });
  return {mounts.empty() ? "" : mounts.back().place_of(real).path, mounts.size()};
}

struct NotedFolder {
  std::string name;
  FolderPlace place;
};

// `dir` and then `disk_dir`, as they were at the last start.
std::vector<NotedFolder> folders_in(const fs::path& note) {
  std::ifstream lines(note);
  uint64_t moved_at_ms = 0;
  lines >> moved_at_ms;
  std::vector<NotedFolder> folders;
  NotedFolder next;
  while (lines >> std::quoted(next.name) >> std::quoted(next.place.path) >> next.place.mounts)
    folders.push_back(next);
  return folders;
}

// A disk that is missing from a new path is not blank. It is elsewhere, and has the node's votes.
void require_disk_at_a_new_path(const fs::path& dir, const std::string& disk_dir) {
  const std::vector<NotedFolder> noted = folders_in(dir / kNote);
  if (noted.empty() || noted.back().name == disk_dir) return;
  if (is_there(file_of_drive(disk_dir)) || is_there(dir / kMoved)) return;
  throw FatalError(
      ErrorCode::kUnavailable,
      fmt::format("this node's disk was in {}, and is not in {}: correct --disk-dir, or move that "
                  "folder. If its data is gone for good, create the file {}",
                  noted.back().name, disk_dir, (dir / kMoved).string()));
}

// Nor may the setting just go missing. The node would deny what its disk still has.
void require_no_disk_left(const fs::path& dir) {
  const std::vector<NotedFolder> noted = folders_in(dir / kNote);
  if (noted.empty() || !is_there(file_of_drive(noted.back().name))) return;
  throw FatalError(ErrorCode::kInvalid,
                   fmt::format("this node has a disk in {}: give it --disk again, or empty that "
                               "folder, which gives up the fragments in it",
                               noted.back().name));
}

}  // namespace

Volumes::Volumes(const NodeConfig& config) : dir_(plain_path(config.dir)) {
  const fs::path id = dir_ / "node-id";
  if (config.disk_bytes > 0 || !is_there(id)) require_listed_volumes(id);
  if (config.disk_bytes == 0) {
    require_no_disk_left(dir_);
    return;
  }
  require_listed_volumes(file_of_drive(config.disk_dir));
  require_disk_at_a_new_path(dir_, plain_path(config.disk_dir));
  std::ifstream(dir_ / kNote) >> moved_at_ms_;
  if (check_and_note(id)) {
    const uint64_t now_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
    moved_at_ms_ = std::max(moved_at_ms_ + 1, now_ms);
  }
  const auto [path, mounts] = place_of(dir_);
  if (mounts > 0) place_of_dir_ = hash_of(fmt::format("{}{}", mounts, path));
  check_and_note(file_of_drive(config.disk_dir));
}

// Returns whether the file's folder has moved.
bool Volumes::check_and_note(const fs::path& file) {
  const std::string folder = plain_path(file.parent_path());
  const FolderPlace place = place_of(folder);
  std::ostringstream line;
  line << std::quoted(folder) << ' ' << std::quoted(place.path) << ' ' << place.mounts << '\n';
  note_ += line.str();

  if (is_there(dir_ / kMoved)) return true;
  const std::vector<NotedFolder> folders = folders_in(dir_ / kNote);
  const auto noted = std::ranges::find(folders, folder, &NotedFolder::name);
  if (noted == folders.end() || noted->place == place) return false;
  if (is_there(file) && place.has_gained_a_volume_since(noted->place)) return true;
  throw FatalError(not_mounted(folder));
}

void Volumes::describe(NodeIdentity& identity) const {
  identity.folder = note_.empty() ? 0 : hash_of(dir_.string());
  identity.volume = place_of_dir_;
  identity.moved_at_ms = moved_at_ms_;
}

void Volumes::require_no_change(const NodeConfig& config) const {
  if (Volumes(config).note_ == note_) return;
  throw FatalError(ErrorCode::kUnavailable, "a volume of this node has changed during its start");
}

Status Volumes::write_note() const {
  std::error_code error;
  if (note_.empty()) {  // An earlier disk has been taken away. A note that stays only refuses more.
    fs::remove(dir_ / kNote, error);
    return Ok{};
  }
  const auto noted = read_small_file(dir_ / kNote);
  const std::string text = fmt::format("{}\n{}", moved_at_ms_, note_);
  if (!noted || *noted != text) {
    if (Status written = replace_file(dir_ / kNote, text, kPrivateIfNew); !written) return written;
  }
  fs::remove(dir_ / kMoved, error);
  return error ? Status(file_error("remove", dir_ / kMoved, error)) : Ok{};
}

Error Volumes::not_mounted(const std::string& folder) const {
  return {ErrorCode::kUnavailable,
          fmt::format("{} belongs on a volume which is not mounted: mount it. If the folder has "
                      "moved, or its data is gone for good, create the file {}",
                      folder, (dir_ / kMoved).string())};
}

}  // namespace shardkeep

#include "app/daemon/witness_segment.h"

#include <spdlog/spdlog.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <climits>
#include <cstring>
#include <optional>
#include <vector>

#include "app/daemon/parked_witness.h"
#include "base/hash.h"
#include "io/file/file.h"

namespace shardkeep {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMagic = 0x31544957504b53;  // "SKPWIT1"

struct Inode {
  uint64_t device = 0;
  uint64_t number = 0;
  bool operator==(const Inode&) const = default;
  uint64_t digest() const { return mix(device, number); }
};

}  // namespace

struct WitnessSegment::Segment {
  std::atomic<uint64_t> magic;  // Stored last.
  Witness witness;
  Inode arena;
  // The top folder of the arena's mount. A process in another container may share our segments and
  // not our files. It sees another inode there, and then draws no conclusion from `path`.
  Inode mount;
  uint64_t mount_path_bytes;  // A prefix of `path`.
  std::array<char, PATH_MAX> path;
};

namespace {

using Segment = WitnessSegment::Segment;

struct Attached {
  int id = -1;
  std::shared_ptr<Segment> segment;  // Null if there is none.
};

// Nothing if there is no such file, or on any other error: errno tells which.
std::optional<Inode> inode_at(const fs::path& path) {
  struct stat about {};
  if (stat(path.c_str(), &about) != 0) return std::nullopt;
  return Inode{about.st_dev, about.st_ino};
}

// Null on failure.
std::shared_ptr<Segment> attach(int id) {
  void* memory = shmat(id, nullptr, 0);
  if (reinterpret_cast<intptr_t>(memory) == -1) return nullptr;
  return {static_cast<Segment*>(memory), [](Segment* segment) { shmdt(segment); }};
}

// The segments that may be witnesses. Only this user can write to them.
std::vector<int> candidate_ids() {
  shm_info table{};
  const int last = shmctl(0, SHM_INFO, reinterpret_cast<shmid_ds*>(&table));
  std::vector<int> ids;
  for (int index = 0; index <= last; ++index) {
    shmid_ds about{};
    const int id = shmctl(index, SHM_STAT, &about);
    // The mode has a further bit once a segment has been removed.
    if (id >= 0 && about.shm_segsz == sizeof(Segment) && about.shm_perm.cuid == geteuid() &&
        about.shm_perm.mode == 0600) {
      ids.push_back(id);
    }
  }
  return ids;
}

bool is_orphaned(const Segment& segment) {
  const std::string path(segment.path.data(), strnlen(segment.path.data(), segment.path.size()));
  if (inode_at(path.substr(0, segment.mount_path_bytes)) != segment.mount) return false;
  const std::optional<Inode> there = inode_at(path);
  if (!there && errno != ENOENT) return false;
  // Another file system may be mounted over the arena's folder, for this process alone.
  fs::path seen = path;
  while (!inode_at(seen) && seen.has_relative_path()) seen = seen.parent_path();
  return there != segment.arena && inode_at(seen).value_or(Inode()).device == segment.arena.device;
}

// `path` is absolute, and has no symbolic links.
void note_location(Segment& segment, const fs::path& path) {
  fs::path top = path;
  segment.mount = segment.arena;
  while (top.has_relative_path()) {
    const std::optional<Inode> parent = inode_at(top.parent_path());
    if (!parent || parent->device != segment.arena.device) break;
    top = top.parent_path();
    segment.mount = *parent;
  }
  segment.mount_path_bytes = top.native().size();
  segment.path[path.native().copy(segment.path.data(), segment.path.size() - 1)] = '\0';
}

// Returns the witness of `wanted`, if there is one, and removes those of deleted arenas.
Attached scan(std::optional<Inode> wanted) {
  Attached found;
  for (const int id : candidate_ids()) {
    auto segment = attach(id);
    if (!segment || segment->magic != kMagic) continue;
    if (segment->arena == wanted) {
      found = {id, std::move(segment)};
    } else if (is_orphaned(*segment)) {
      shmctl(id, IPC_RMID, nullptr);
    }
  }
  return found;
}

Result<Attached> make_segment(const fs::path& arena) {
  const int id = shmget(IPC_PRIVATE, sizeof(Segment), 0600);
  if (auto segment = id >= 0 ? attach(id) : nullptr) return Attached{id, std::move(segment)};
  const Error failure = file_error("make a System V shared memory segment for", arena);
  if (id >= 0) shmctl(id, IPC_RMID, nullptr);
  return failure;
}

}  // namespace

Result<WitnessSegment> WitnessSegment::open(const fs::path& path, int descriptor) {
  struct stat about {};
  std::error_code error;
  const fs::path absolute = fs::canonical(path, error);
  if (error || fstat(descriptor, &about) != 0) return file_error("examine", path);
  const Inode arena{about.st_dev, about.st_ino};

  Result<Attached> attached = scan(arena);
  const std::optional<Witness> parked = take_parked_witness(arena.digest());
  const bool is_new = !attached->segment;
  if (is_new) attached = make_segment(path);
  if (!attached) return attached.error();
  const auto& [id, segment] = *attached;
  if (is_new && parked) segment->witness = *parked;
  segment->arena = arena;
  if (segment->path.data() != absolute.native()) {
    // Other nodes pass over the segment while its location is half written.
    segment->magic = 0;
    note_location(*segment, absolute);
    segment->magic = kMagic;
  }
  return WitnessSegment(id, segment);
}

WitnessSegment::~WitnessSegment() {
  if (segment_ && are_segments_removed_at_exit() && !is_orphaned(*segment_))
    park_witness(segment_->arena.digest(), segment_->witness);
}

Witness& WitnessSegment::witness() const { return segment_->witness; }

// The node has one thread, so the witness does not change between the copy and the exchange.
Status WitnessSegment::recreate_if_removed() {
  shmid_ds about{};
  if (shmctl(id_, IPC_STAT, &about) == 0 && (about.shm_perm.mode & SHM_DEST) == 0) return Ok{};
  const fs::path path = segment_->path.data();
  const Result<Attached> made = make_segment(path);
  if (!made) return made.error();
  Segment& copy = *made->segment;
  copy.witness = segment_->witness;
  copy.arena = segment_->arena;
  note_location(copy, path);
  if (reinterpret_cast<intptr_t>(shmat(made->id, segment_.get(), SHM_REMAP)) == -1) {
    const Error failure = file_error("attach a new witness for", path);
    shmctl(made->id, IPC_RMID, nullptr);
    return failure;
  }
  copy.magic = kMagic;
  id_ = made->id;
  spdlog::warn("the arena's witness was removed while in use, and has been made again");
  return Ok{};
}

void remove_orphaned_witnesses() { scan(std::nullopt); }

}  // namespace shardkeep

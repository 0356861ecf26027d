#include "app/daemon/arena_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <memory>
#include <system_error>

#include "app/daemon/fatal_error.h"

namespace shardkeep {
namespace {

constexpr std::string_view kDefaultPrefix = "shardkeep-";
constexpr size_t kIdDigits = 16;
constexpr size_t kHugePageBytes = 2 * kMiB;

// A node whose folder is wiped draws a new id, and with it a new default arena. The old arena stays
// in shared memory, where it may take the memory that the new one needs.
std::string unused_arenas_beside(const std::filesystem::path& path) {
  std::string text;
  std::error_code unreadable;
  for (const auto& entry : std::filesystem::directory_iterator(
           std::filesystem::absolute(path, unreadable).parent_path(), unreadable)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(kDefaultPrefix) || name.size() != kDefaultPrefix.size() + kIdDigits) {
      continue;
    }
    const auto file = File::open(entry.path(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
    if (!file || !entry.is_regular_file(unreadable) || !file->try_lock()) continue;
    text += fmt::format(
        ". The arena {} takes {} bytes there, and no process uses it: delete it if its node is "
        "gone or had its --dir wiped, but not if that node is only stopped",
        entry.path().string(), entry.file_size(unreadable));
  }
  return text;
}

// Maps the file at a multiple of kHugePageBytes, within a range that it reserves first.
void* map_aligned(const File& file, size_t bytes, int flags) {
  size_t room = bytes + kHugePageBytes;
  void* start = mmap(nullptr, room, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) return start;
  std::align(kHugePageBytes, bytes, start, room);
  return mmap(start, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED | flags,
              file.descriptor(), 0);
}

// With huge pages the kernel sends from the arena more cheaply, and a node starts sooner. Most
// machines give shared memory none unless they are asked in this way, which needs Linux 6.1 and one
// small page in each range. Whatever this leaves out gets small pages.
void ask_for_huge_pages(const File& file, size_t bytes) {
  constexpr int kMadviseCollapse = 25;
  struct statvfs room {};
  if (fstatvfs(file.descriptor(), &room) != 0 || room.f_bavail * room.f_frsize < bytes) return;
  if (ftruncate(file.descriptor(), static_cast<off_t>(bytes)) != 0) return;
  for (size_t at = 0; at + kHugePageBytes <= bytes; at += kHugePageBytes) {
    if (pwrite(file.descriptor(), "", 1, static_cast<off_t>(at)) != 1) return;
  }
  void* memory = map_aligned(file, bytes, 0);
  if (memory == MAP_FAILED) return;
  madvise(memory, bytes, kMadviseCollapse);
  munmap(memory, bytes);
}

// Allocates the pages now, because a sparse file would end the process with SIGBUS when memory runs
// out.
void allocate(const File& file, const std::filesystem::path& path, size_t bytes, bool is_new) {
  const int error = posix_fallocate(file.descriptor(), 0, static_cast<off_t>(bytes));
  if (error == 0) return;
  if (is_new) unlink(path.c_str());
  throw FatalError(
      ErrorCode::kFull,
      fmt::format("cannot take {} bytes for the arena {} ({}): lower --memory, or make "
                  "room there{}",
                  bytes, path.string(), std::generic_category().message(error),
                  unused_arenas_beside(path)));
}

void prepare(const File& lock, const File& file, const std::filesystem::path& path, size_t bytes) {
  const auto refuse = [&](ErrorCode code, std::string_view why) {
    return FatalError(code, fmt::format("the arena {} {}", path.string(), why));
  };
  if (!lock.try_lock() || !lock.is_at(path)) {
    throw refuse(ErrorCode::kExists,
                 "is in use by another process: stop it, or give this node an --arena of its own");
  }
  struct stat about {};
  if (fstat(file.descriptor(), &about) != 0) throw FatalError(file_error("examine", path));
  // Any user can create a file in /dev/shm, and could then read what this node stores in it.
  if (!S_ISREG(about.st_mode) || about.st_uid != geteuid() || (about.st_mode & 0077) != 0) {
    throw refuse(ErrorCode::kDenied, "must be a plain file of this user, with mode 600");
  }
  if (about.st_size == 0) {
    ask_for_huge_pages(file, bytes);
    return allocate(file, path, bytes, /*is_new=*/true);
  }
  if (static_cast<size_t>(about.st_size) != bytes) {
    throw refuse(ErrorCode::kInvalid,
                 fmt::format("has another size: start with --memory {} to keep what it holds, or "
                             "delete it to start empty",
                             about.st_size));
  }
  // A first start that was killed may have left holes.
  const bool has_holes = about.st_blocks * S_BLKSIZE < about.st_size;
  if (has_holes) allocate(file, path, bytes, /*is_new=*/false);
}

}  // namespace

std::filesystem::path default_arena_path(NodeId node) {
  return fmt::format("/dev/shm/{}{:0{}x}", kDefaultPrefix, raw(node), kIdDigits);
}

ArenaFile::ArenaFile(const std::filesystem::path& path, size_t bytes)
    : lock_(or_throw(File::open(path, O_RDWR | O_CREAT | O_NOFOLLOW))),
      file_(or_throw(File::open(path, O_RDWR | O_NOFOLLOW))) {
  prepare(lock_, file_, path, bytes);
  void* memory = map_aligned(file_, bytes, MAP_POPULATE);
  if (memory == MAP_FAILED) throw FatalError(file_error("map", path));
  madvise(memory, bytes, MADV_DONTDUMP);  // Keeps users' data out of core dumps.
  memory_ = {static_cast<std::byte*>(memory), bytes};
}

ArenaFile::~ArenaFile() { munmap(memory_.data(), memory_.size()); }

}  // namespace shardkeep

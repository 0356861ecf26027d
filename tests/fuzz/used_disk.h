// A fixed history of commits for the fuzzers of disks, and the checks of what a store has of it.
#pragma once

#include "core/disk/disk_store.h"

namespace shardkeep::fuzz {

inline constexpr uint32_t kCommits = 24;
inline constexpr size_t kUsedFileBytes = 512 * kKiB;  // The history stays within these.

// A store, and the memory that is its cache.
struct StartedDisk {
  // Leaves `store` null if the disk is refused.
  StartedDisk(Runtime runtime, std::unique_ptr<Disk> disk, Witness& witness);

  std::vector<std::byte> memory;
  std::unique_ptr<disk::DiskStore> store;
};

// Adds fragments of each kind that a disk tells apart, votes, and erases some of what came before.
// Returns whether all of it found room.
bool commit_changes(disk::DiskStore& store, uint32_t commit);

struct Contents {
  bool operator==(const Contents&) const = default;

  std::string votes_and_headers;
  size_t fragments = 0;
};

// Reads everything, and aborts on a byte that was not written there.
Contents read_all(disk::DiskStore& store);

}  // namespace shardkeep::fuzz

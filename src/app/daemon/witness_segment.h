// Keeps an arena's witness (R4) in a System V shared memory segment. A segment outlives the process
// and has no name in any file system, so no backup copies it and nothing puts it back. It lasts
// as long as the IPC namespace, which in Docker and Kubernetes is as long as /dev/shm lasts.
#pragma once

#include <filesystem>
#include <memory>

#include "core/store/witness.h"
#include "shardkeep/result.h"

namespace shardkeep {

class WitnessSegment {
 public:
  struct Segment;

  // Finds the witness of the arena at `path`, or makes a blank one. A witness belongs to the file's
  // inode, so the caller's lock on `descriptor` covers it too, and a copy of the file has none.
  // It also calls remove_orphaned_witnesses().
  static Result<WitnessSegment> open(const std::filesystem::path& path, int descriptor);

  WitnessSegment(WitnessSegment&&) = default;
  // The arena must not change any more, and must still be locked. See parked_witness.h.
  ~WitnessSegment();

  Witness& witness() const;

  // `ipcrm` can remove a segment that is in use, which then lasts only as long as this process. If
  // that has happened, this moves the witness into a new segment, at the same address.
  Status recreate_if_removed();

 private:
  WitnessSegment(int id, std::shared_ptr<Segment> segment)
      : id_(id), segment_(std::move(segment)) {}

  int id_;
  std::shared_ptr<Segment> segment_;
};

// Removes this user's witnesses whose arenas have been deleted. The kernel does not do that, and
// it allows only a few thousand segments.
void remove_orphaned_witnesses();

}  // namespace shardkeep

// Which records of a forkable session must keep their fragments (F2): those that were not
// superseded before the horizon, and the blocks of each listed snapshot. It walks the log once,
// with two bits for each block.
#pragma once

#include <functional>
#include <vector>

#include "wire/log.pb.h"

namespace shardkeep {

class KeptRecords {
 public:
  enum class Fate : uint8_t {
    kDead,
    kKept,        // It is a block of the session, or was one at or after the horizon.
    kInSnapshot,  // Whatever else it is.
  };
  // Whether that mark's last record is known to be in the caller's log.
  using IsInLog = std::function<bool(const wire::Mark&)>;

  // `own` is the caller's mark, of the same count of recoveries as the manifest. Either may be old.
  KeptRecords(const wire::Forkable& forkable, const wire::Moment& own);

  // Whether the session is retired, so that its own blocks count for nothing (F4).
  bool has_only_snapshots() const { return has_only_snapshots_; }

  // These take the log's extents, and the records of each, from `own` back to the oldest. A gap or
  // a missing extent only makes it keep more.
  void enter(uint64_t position, const IsInLog& is_in_log);
  Fate fate_of(const wire::RecordHeader& header);

  // Whether a gap at this record may hide a block of a snapshot, if it wrote none below `lowest`.
  bool may_hide_a_snapshots_block(uint32_t number, uint32_t lowest);

 private:
  // The log after so many records of an extent, when the session had so many blocks.
  struct Point {
    uint64_t position = 0;
    uint32_t records = 0;
    uint32_t blocks = 0;
    bool is_a_snapshot = false;

    auto place() const { return std::pair(position, records); }
  };
  struct Unplaced {
    wire::Moment at;
    bool is_a_snapshot = false;
  };

  void place(const Unplaced& moment, bool fits);
  void pass_points_after(uint32_t number);

  bool has_only_snapshots_ = false;
  uint64_t position_ = 0;
  Point horizon_;
  std::vector<Unplaced> unplaced_;  // In extents that are still to come, the oldest first.
  std::vector<Point> ahead_;        // Of the walk, the oldest first.
  std::vector<bool> wanted_;        // By block.
  std::vector<bool> in_snapshot_;   // Likewise.
};

}  // namespace shardkeep

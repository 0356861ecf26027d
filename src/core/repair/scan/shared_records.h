// What a steward knows of a forkable session's records beyond its blocks: which of the superseded
// ones are dead (F2), and how safe those of snapshots are.
#pragma once

#include <map>

#include "base/sparse_array.h"
#include "core/paxos/kept_records.h"
#include "wire/extent.h"

namespace shardkeep::repair {

class SharedRecords {
 public:
  struct Entry {
    // A record that the walk has not met is newer than its mark, or was in a gap. So it is kept.
    KeptRecords::Fate fate = KeptRecords::Fate::kKept;
    // As for a block, if only snapshots have it.
    int8_t margin = 0;
    bool counted = false;
    bool degraded = false;
  };

  SharedRecords(const wire::Forkable& forkable, const wire::Moment& own) : walk_(forkable, own) {}

  KeptRecords& walk() { return walk_; }
  const KeptRecords& walk() const { return walk_; }

  Entry& at(ExtentId extent, uint32_t number) { return entries_[extent][number]; }
  bool is_dead(ExtentId extent, uint32_t number) const {
    const auto of_extent = entries_.find(extent);
    const Entry* entry = of_extent == entries_.end() ? nullptr : of_extent->second.find(number);
    return entry && entry->fate == KeptRecords::Fate::kDead;
  }

 private:
  KeptRecords walk_;
  std::map<ExtentId, SparseArray<Entry, 256>> entries_;
};

}  // namespace shardkeep::repair

// The cluster's epoch, which rises whenever an operator accepts a rollback of etcd (R8). It follows
// the cluster's id in the value that every transaction reads, so every reply shows it.
#pragma once

#include "base/ids.h"
#include "core/catalog/kv.h"

namespace shardkeep {

struct EpochRecord {
  uint64_t number = 0;  // 0 until the first rollback.
  // The id of the etcd in which it began. In any other, the record has come from a snapshot.
  uint64_t etcd = 0;

  bool is_of(uint64_t etcd_id) const { return number != 0 && etcd == etcd_id; }
};

EpochRecord epoch_in(const KvPage& id_page);
std::string id_value(ClusterId cluster, EpochRecord epoch);

// A rolled-back etcd may lack later epochs, so the next is not counted from its own. Its upper
// half is the time in seconds, unless that is not well above `known`. Its lower half is random.
uint64_t epoch_after(uint64_t known, Duration wall_time, Random& random);

// Above every count of a session's recoveries that an earlier epoch can have reached.
inline uint32_t least_recoveries_in(uint64_t epoch) { return static_cast<uint32_t>(epoch >> 32); }

}  // namespace shardkeep

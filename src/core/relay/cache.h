// What a relay has, or is fetching, of other nodes' records.
#pragma once

#include <list>
#include <map>
#include <vector>

#include "base/runtime.h"
#include "wire/relay.h"

namespace shardkeep::relay {

// Besides the lanes and kAllLanes. A root's blocks are kept apart from those for its own host,
// which may be waiting for them.
inline constexpr uint32_t kOfARoot = kAllLanes + 1;

struct Key {
  uint64_t extent = 0;
  uint64_t ballot = 0;
  uint32_t number = 0;
  uint32_t part = 0;
  auto operator<=>(const Key&) const = default;
};

struct CachedRecord {
  Key key;
  uint32_t block_bytes = 0;
  uint64_t block_checksum = 0;
  uint32_t rank = 0;      // At which it was asked for.
  Bytes bytes;            // A root's are padded to whole lanes.
  uint64_t checksum = 0;  // Of a lane.
  bool is_ready = false;
  Time used_at;
  // Each is told of this entry once it is ready, or of null.
  std::vector<std::function<void(const CachedRecord*)>> waiters;
};

class RecordCache {
 public:
  RecordCache(Runtime& runtime, size_t capacity_bytes)
      : runtime_(runtime), capacity_bytes_(capacity_bytes) {}

  CachedRecord* find(const Key& key);  // This counts as a use.
  // Evicts entries until these many bytes fit. Those that are not ready stay.
  bool make_room(size_t entries, size_t bytes);
  CachedRecord& add(const Key& key, size_t bytes);
  void set_ready(CachedRecord& entry);
  void erase(CachedRecord& entry);

 private:
  void expire_later();

  Runtime& runtime_;
  const size_t capacity_bytes_;
  size_t used_bytes_ = 0;
  std::list<CachedRecord> coming_;
  std::list<CachedRecord> ready_;  // The least recently used comes first.
  std::map<Key, std::list<CachedRecord>::iterator> index_;
  Pending expiry_;
};

}  // namespace shardkeep::relay

// The records of one holding, without their bytes. A fleet has some 700 million, so those that were
// preloaded are worked out when they are asked for, and only later changes take memory.
#pragma once

#include <boost/container/flat_map.hpp>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "wire/log.pb.h"

namespace shardkeep::fleet {

struct FakeRecord {
  enum class State : uint8_t { kErased, kHeaderOnly, kHeld, kCorrupt };
  static constexpr uint32_t kNone = UINT32_MAX;
  struct Fragment {
    uint32_t bytes = 0;
    size_t size() const { return bytes; }
  };

  static FakeRecord of(const wire::RecordHeader& header);
  wire::RecordHeader header(RecordId id) const;
  bool has_fragment() const { return state >= State::kHeld; }

  Fragment fragment;
  uint32_t index = kNone;
  uint32_t block_bytes = 0;
  uint32_t demotes = kNone;
  uint8_t tier = 0;
  State state = State::kHeaderOnly;
};

// Appends under ballot 0, each of which went to the first slots.
struct PreloadedExtent {
  struct Block {
    uint32_t bytes : 30;
    uint32_t tier : 2;
  };

  uint32_t k = 0;
  uint32_t bulk_slots = 0;
  uint32_t critical_slots = 0;
  uint32_t first_index = 0;
  std::vector<Block> blocks;
};

// A sorted map from record ids to records.
class Records {
 public:
  using Cursor = std::optional<std::pair<RecordId, FakeRecord>>;

  Records() = default;
  Records(const PreloadedExtent& preloaded, uint32_t slot) : preloaded_(&preloaded), slot_(slot) {}

  std::optional<FakeRecord> find(RecordId id) const;
  FakeRecord at(RecordId id) const { return find(id).value(); }
  void set(RecordId id, FakeRecord record) { changed_[id] = record; }

  Cursor begin() const { return lower_bound({}); }
  Cursor lower_bound(RecordId id) const;
  Cursor upper_bound(RecordId id) const {
    return lower_bound({id.number, Ballot{raw(id.ballot) + 1}});
  }
  Cursor last() const;

 private:
  std::optional<FakeRecord> preloaded(uint32_t number) const;
  Cursor first_preloaded(RecordId from) const;

  const PreloadedExtent* preloaded_ = nullptr;
  uint32_t slot_ = 0;
  boost::container::flat_map<RecordId, FakeRecord> changed_;
};

}  // namespace shardkeep::fleet

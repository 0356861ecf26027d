// All that a node holds: an index over the entries of its arena. A change is in the arena when the
// call returns. If the process is killed during a call, the next start finds a holding's state
// before or after it, and each fragment whole or absent.
#pragma once

#include <boost/container/flat_map.hpp>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/runtime.h"
#include "store/arena.h"
#include "wire/status.pb.h"

namespace shardkeep {

struct HoldingKey {
  ExtentId extent{};
  uint32_t slot = 0;
  auto operator<=>(const HoldingKey&) const = default;
};

struct HeldRecord {
  Place header_entry;
  Place fragment_entry;
  Place fragment;

  // Headers outlive their fragments (R9). An empty fragment is still a fragment.
  bool has_fragment() const { return !fragment_entry.empty(); }
};

struct Holding {
  wire::StoredHolding state;
  boost::container::flat_map<RecordId, HeldRecord> records;
  // Changes whenever the holding is adopted, which voids every earlier proof that it is garbage.
  uint64_t tenure = 0;
  Time adopted_at;     // Or when this process started.
  uint64_t stamp = 0;  // Of the last steward that listed it. Not kept in the arena.
  Place entry;
  uint64_t version = 0;
};

class Store {
 public:
  // Reads the table and none of the fragments. Fails, changing nothing, if the memory is neither
  // blank nor `owner`'s arena.
  static Result<std::unique_ptr<Store>> open(Runtime runtime, ByteSpan memory,
                                             const ArenaOwner& owner, double repair_reserve);

  const Holding* find(HoldingKey key) const;
  const std::map<HoldingKey, Holding>& holdings() const { return holdings_; }
  // By the session's name, under which there may be holdings of deleted sessions too.
  const std::map<std::string, std::set<HoldingKey>>& sessions() const { return sessions_; }

  // Here and below, false means that there is no room, and that nothing changed.
  // Begins a new tenure: of a new holding with this state, or of an existing one as it is.
  [[nodiscard]] bool adopt(HoldingKey key, const wire::StoredHolding& state);

  // The calls that follow need a holding that exists. They ignore records that do not.
  void erase(HoldingKey key);
  [[nodiscard]] bool set_vote(HoldingKey key, const wire::Vote& vote);
  void set_stamp(HoldingKey key, uint64_t stamp) { holdings_.at(key).stamp = stamp; }

  // Memory that put() takes without a copy, or none.
  Bytes landing(size_t size, Purpose purpose) { return arena_.landing(size, purpose); }
  // Each adds only what is not there yet. The caller has verified `checksum`.
  [[nodiscard]] bool put(HoldingKey key, const wire::RecordHeader& header, const Bytes& fragment,
                         uint64_t checksum, Purpose purpose);
  [[nodiscard]] bool put_header(HoldingKey key, const wire::RecordHeader& header, Purpose purpose);

  // A record whose header turns out to be damaged is erased.
  std::optional<wire::RecordHeader> header(HoldingKey key, RecordId id);
  bool has_fragment(HoldingKey key, RecordId id) const;
  // In place and unchecked. The bytes stay as they are for as long as they have an owner.
  std::optional<Bytes> fragment(HoldingKey key, RecordId id);
  // Whether the fragment is there and intact. A damaged one is dropped.
  bool verify(HoldingKey key, RecordId id);
  // The sessions of which something was dropped as damaged since the last call.
  std::set<std::string> take_damaged() { return std::exchange(damaged_, {}); }

  void drop_fragment(HoldingKey key, RecordId id);
  void erase_record(HoldingKey key, RecordId id);

  // The token that the last life left (R4), if all that it held was found again. Erase it before
  // changing any holding, and change none after leaving one.
  const std::optional<wire::CleanStop>& clean_stop() const { return clean_stop_; }
  void erase_clean_stop();
  [[nodiscard]] bool leave_clean_stop(Incarnation incarnation, uint64_t token);

  const wire::CatalogAnchor& anchor() const { return anchor_; }
  // Kept in this process even if the arena has no room for it.
  void set_anchor(const wire::CatalogAnchor& anchor);

  uint64_t free_bytes() const { return arena_.free_bytes(Purpose::kNewData); }
  wire::MemoryUse memory_use() const;

 private:
  class Recovery;

  Store(Runtime runtime, ByteSpan memory, double repair_reserve);

  const HeldRecord* find_record(HoldingKey key, RecordId id) const;
  void begin_tenure(HoldingKey key, Holding& holding);
  // Writes the next version of an entry, then removes the one at `place`.
  bool replace_entry(wire::StoredEntry entry, Place& place, uint64_t& version, Purpose purpose);
  void release_fragment(HeldRecord& record);
  uint64_t digest() const;

  Runtime runtime_;
  Arena arena_;
  std::map<HoldingKey, Holding> holdings_;
  std::map<std::string, std::set<HoldingKey>> sessions_;
  std::set<std::string> damaged_;
  uint64_t tenures_ = 0;
  uint64_t fragment_count_ = 0;
  std::optional<wire::CleanStop> clean_stop_;
  Place clean_stop_entry_;
  wire::CatalogAnchor anchor_;
  Place anchor_entry_;
  uint64_t anchor_version_ = 0;
};

}  // namespace shardkeep

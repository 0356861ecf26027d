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
#include "core/store/arena.h"
#include "core/store/storage.h"

namespace shardkeep {

struct HeldRecord {
  Place header_entry;
  Place fragment_entry;
  Place fragment;

  // Headers outlive their fragments (R9). An empty fragment is still a fragment.
  bool has_fragment() const { return !fragment_entry.empty(); }
};

struct Holding final : HoldingView {
  std::optional<RecordInfo> record_from(RecordId id) const override;
  std::optional<RecordInfo> record_after(RecordId id) const override;
  std::optional<RecordId> last_record() const override;
  Usage usage() const override;

  using Records = boost::container::flat_map<RecordId, HeldRecord>;
  // As lower_bound(). Most requests go through the records in order, and so need no search.
  Records::const_iterator seek(RecordId id) const;

  Records records;
  mutable uint32_t last_sought = 0;  // Its place among them, as a hint.
  uint64_t record_bytes = 0;         // Of their headers and fragments.
  Place entry;
  uint64_t version = 0;
};

// storage.h says what each call does.
class Store final : public Storage {
 public:
  // Reads the table and none of the fragments. Fails, changing nothing, if the memory is neither
  // blank nor `owner`'s arena. Otherwise the witness then names the incarnation to serve as (R4).
  // It must outlive the store.
  static Result<std::unique_ptr<Store>> open(Runtime runtime, ByteSpan memory, Witness& witness,
                                             const ArenaOwner& owner, double repair_reserve);

  const Holding* find(HoldingKey key) const override;
  std::optional<HoldingKey> holding_from(HoldingKey key) const override;
  const std::map<HoldingKey, Holding>& holdings() const { return holdings_; }
  const HoldingsBySession& sessions() const override { return sessions_; }

  [[nodiscard]] bool adopt(HoldingKey key, const wire::StoredHolding& state) override;

  void erase(HoldingKey key) override;
  [[nodiscard]] bool set_vote(HoldingKey key, const wire::Vote& vote) override {
    return set_vote_with_room(key, vote, 0);
  }
  [[nodiscard]] bool set_vote_with_room(HoldingKey key, const wire::Vote& vote,
                                        size_t label_bytes) override;
  void set_stamp(HoldingKey key, uint64_t stamp) override { holdings_.at(key).stamp = stamp; }

  Bytes receive_buffer(size_t size, Purpose purpose) override;
  [[nodiscard]] bool put(HoldingKey key, const wire::RecordHeader& header, const Bytes& fragment,
                         uint64_t checksum, Purpose purpose) override;
  [[nodiscard]] bool put_header(HoldingKey key, const wire::RecordHeader& header,
                                Purpose purpose) override;

  std::optional<wire::RecordHeader> header(HoldingKey key, RecordId id) override;
  bool join_header_to(std::string& joined, HoldingKey key, RecordId id) override;
  bool has_fragment(HoldingKey key, RecordId id) const override;
  ByteView glance_at_fragment(HoldingKey key, RecordId id) const override;
  std::optional<Bytes> fragment(HoldingKey key, RecordId id) override;
  bool verify(HoldingKey key, RecordId id) override;
  std::set<std::string> take_damaged() override { return std::exchange(damaged_, {}); }

  void drop_fragment(HoldingKey key, RecordId id) override;
  void erase_record(HoldingKey key, RecordId id) override;
  void erase_records(HoldingKey key, const std::set<RecordId>& ids) override;

  const wire::CatalogAnchor& anchor() const override { return anchor_; }
  bool set_anchor(const wire::CatalogAnchor& anchor) override;

  uint64_t free_bytes() const override { return arena_.free_bytes(Purpose::kNewData); }
  uint64_t room_for_notes() const override { return arena_.free_bytes(Purpose::kRepair); }
  uint64_t largest_free_bytes() const override {
    return arena_.largest_free_bytes(Purpose::kNewData);
  }
  wire::MemoryUse memory_use() const override;

 private:
  class Recovery;

  Store(Runtime runtime, ByteSpan memory, Witness& witness, double repair_reserve);

  Holding& holding_at(HoldingKey key) const;
  const HeldRecord* find_record(HoldingKey key, RecordId id) const;
  void begin_generation(HoldingKey key, Holding& holding);
  // Adds the slot that will follow this one to what the arena owes, or takes it away.
  void count_successor(const Holding& holding, int sign);
  // Likewise for the sums that `memory_use` reports. They enclose each change of a holding's size.
  void count_in_index(const Holding& holding, int sign);
  void note_damage(Holding& holding);
  // Writes the next version of an entry, then removes the one at `place`.
  bool replace_entry(wire::StoredEntry entry, Place& place, uint64_t& version, Purpose purpose);
  void release_fragment(Holding& holding, HeldRecord& record);
  void release_record(Holding& holding, HeldRecord& record);
  // In packing.cc.
  std::vector<HeldRecord*> records_within(FreeSpace::Range stretch);
  void pack(FreeSpace::Range stretch);
  std::optional<Place> add_entry(const wire::StoredEntry& entry, Purpose purpose);
  bool raise_fragments();
  void lower_table(uint64_t end, uint64_t least_bytes);
  template <typename Visit>
  void for_each_entry(Visit visit);
  bool move_fragment(HeldRecord& record, std::optional<uint64_t> below);

  Runtime runtime_;
  Arena arena_;
  std::map<HoldingKey, Holding> holdings_;
  // A request for many records looks up one holding several times for each.
  mutable const std::pair<const HoldingKey, Holding>* last_found_ = nullptr;
  HoldingsBySession sessions_;
  std::set<std::string> damaged_;
  uint64_t generations_ = 0;
  uint64_t fragment_count_ = 0;
  int64_t header_count_ = 0;
  int64_t holdings_index_bytes_ = 0;
  wire::CatalogAnchor anchor_;
  Place anchor_entry_;
  uint64_t anchor_version_ = 0;
  Place unraised_;  // The lowest fragment, when it last fitted no hole.
};

}  // namespace shardkeep

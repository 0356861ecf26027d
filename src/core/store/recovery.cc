// Builds a store's index from whatever the last process left in the arena.
#include <algorithm>
#include <vector>

#include "core/store/store.h"
#include "wire/extent.h"

namespace shardkeep {

class Store::Recovery {
 public:
  explicit Recovery(Store& store) : store_(store) {}

  void run(ByteView memory, Witness& witness) {
    uint64_t digest = label_digest(memory);
    scan_entries(memory, [&](Place place, wire::StoredEntry& entry) {
      digest ^= entry_digest(memory, place);
      sort_in(place, entry);
    });
    const bool kept = witness.begin(digest, store_.runtime_.random.id<Incarnation>());
    store_.runtime_.counters.add(kept ? "server.kept_incarnations" : "server.new_incarnations");
    for (auto& [key, holding] : store_.holdings_) {
      store_.begin_generation(key, holding);
      store_.count_successor(holding, 1);
    }
    attach_headers();
    attach_fragments();
    for (const auto& [key, holding] : store_.holdings_) store_.count_in_index(holding, 1);
    for (const Place place : leftovers_) store_.arena_.remove_entry(place);
  }

 private:
  struct Found {
    HoldingKey key;
    RecordId id;
    Place entry;
    uint64_t fragment_offset = 0;
    uint64_t fragment_size = 0;
  };

  void sort_in(Place place, const wire::StoredEntry& entry) {
    store_.arena_.recover_entry(place);
    const HoldingKey key{ExtentId{entry.extent()}, entry.slot()};
    if (entry.has_holding()) {
      Holding& holding = store_.holdings_[key];
      if (keep_newer(place, entry, holding.entry, holding.version))
        holding.state = HoldingState(entry.holding());
    } else if (entry.has_anchor()) {
      if (keep_newer(place, entry, store_.anchor_entry_, store_.anchor_version_)) {
        store_.anchor_ = entry.anchor();
      }
    } else if (entry.has_header()) {
      headers_.push_back({key, id_of(entry.header()), place});
    } else if (entry.has_fragment()) {
      const auto& fragment = entry.fragment();
      fragments_.push_back(
          {key, id_of(fragment.record()), place, fragment.offset(), fragment.size()});
    } else {
      leftovers_.push_back(place);
    }
  }

  // Returns whether the entry is newer than the one kept so far, and so has replaced it.
  bool keep_newer(Place place, const wire::StoredEntry& entry, Place& kept, uint64_t& version) {
    const bool newer = kept.empty() || entry.version() > version;
    if (newer) {
      std::swap(kept, place);
      version = entry.version();
    }
    if (!place.empty()) leftovers_.push_back(place);
    return newer;
  }

  void attach_headers() {
    std::ranges::stable_sort(headers_, {}, &Found::id);
    for (const Found& found : headers_) {
      const auto holding = store_.holdings_.find(found.key);
      if (holding == store_.holdings_.end() ||
          !holding->second.records.emplace(found.id, HeldRecord{found.entry}).second) {
        leftovers_.push_back(found.entry);
        continue;
      }
      holding->second.record_bytes += found.entry.size();
    }
  }

  void attach_fragments() {
    std::ranges::stable_sort(fragments_, std::greater(), &Found::fragment_offset);
    for (const Found& found : fragments_) {
      const HeldRecord* header =
          store_.find(found.key) ? store_.find_record(found.key, found.id) : nullptr;
      if (!header || header->has_fragment() ||
          !store_.arena_.recover_fragment(found.fragment_offset, found.fragment_size)) {
        leftovers_.push_back(found.entry);
        continue;
      }
      Holding& holding = store_.holdings_.at(found.key);
      holding.record_bytes += found.fragment_size;
      HeldRecord& record = holding.records.at(found.id);
      record.fragment_entry = found.entry;
      record.fragment = Place(found.fragment_offset, found.fragment_size);
      ++store_.fragment_count_;
    }
  }

  Store& store_;
  std::vector<Found> headers_;
  std::vector<Found> fragments_;
  std::vector<Place> leftovers_;  // Older versions and orphans.
};

Result<std::unique_ptr<Store>> Store::open(Runtime runtime, ByteSpan memory, Witness& witness,
                                           const ArenaOwner& owner, double repair_reserve) {
  if (Status claimed = claim_arena(memory, owner, runtime.random.next()); !claimed) {
    return claimed.error();
  }
  std::unique_ptr<Store> store(new Store(runtime, memory, witness, repair_reserve));
  Recovery(*store).run(memory, witness);
  return store;
}

}  // namespace shardkeep

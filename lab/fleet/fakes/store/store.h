// In place of src/store/store.h, which says what each call does: the same calls, with sizes for
// bytes and no arena. The folders that use a store are compiled once more against this header.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "base/runtime.h"
#include "lab/fleet/fakes/records.h"
#include "store/arena.h"
#include "wire/status.pb.h"

namespace shardkeep {

struct HoldingKey {
  ExtentId extent{};
  uint32_t slot = 0;
  auto operator<=>(const HoldingKey&) const = default;
};

struct Holding {
  fleet::Records records;
  wire::StoredHolding state;
  uint64_t tenure = 0;
  Time adopted_at;
  uint64_t stamp = 0;
};

namespace fleet {

// What outlives a node's process. Hand `as_arena()` to the server.
struct Memory {
  ByteSpan as_arena() { return std::as_writable_bytes(std::span(this, 1)); }
  void preload(HoldingKey key, const wire::StoredHolding& state, const PreloadedExtent& extent);
  void count(const HeldRecord& record, int64_t times);
  // As the real store would use them, near enough.
  uint64_t header_bytes() const { return 64 * (headers + fragments) + 128 * holdings.size(); }
  uint64_t index_bytes() const { return 48 * headers + 640 * holdings.size(); }

  uint64_t capacity_bytes = 0;
  std::map<HoldingKey, Holding> holdings;
  std::map<std::string, std::set<HoldingKey>> sessions;
  wire::CatalogAnchor anchor;
  uint64_t fragment_bytes = 0;
  uint64_t fragments = 0;
  uint64_t headers = 0;
};

}  // namespace fleet

class Store {
 public:
  static Result<std::unique_ptr<Store>> open(Runtime runtime, ByteSpan memory,
                                             const ArenaOwner& owner, double repair_reserve);

  const Holding* find(HoldingKey key) const;
  const std::map<HoldingKey, Holding>& holdings() const { return memory_.holdings; }
  const std::map<std::string, std::set<HoldingKey>>& sessions() const { return memory_.sessions; }

  [[nodiscard]] bool adopt(HoldingKey key, const wire::StoredHolding& state);
  void erase(HoldingKey key);
  [[nodiscard]] bool set_vote(HoldingKey key, const wire::Vote& vote);
  void set_stamp(HoldingKey key, uint64_t stamp) { holding(key).stamp = stamp; }

  Bytes landing(size_t size, Purpose purpose);
  [[nodiscard]] bool put(HoldingKey key, const wire::RecordHeader& header, const Bytes& fragment,
                         uint64_t checksum, Purpose purpose);
  [[nodiscard]] bool put_header(HoldingKey key, const wire::RecordHeader& header, Purpose purpose);

  std::optional<wire::RecordHeader> header(HoldingKey key, RecordId id);
  bool has_fragment(HoldingKey key, RecordId id) const;
  std::optional<Bytes> fragment(HoldingKey key, RecordId id);
  bool verify(HoldingKey key, RecordId id);
  std::set<std::string> take_damaged() { return std::exchange(damaged_, {}); }

  void drop_fragment(HoldingKey key, RecordId id);
  void erase_record(HoldingKey key, RecordId id);

  // No workload stops a node cleanly.
  const std::optional<wire::CleanStop>& clean_stop() const { return clean_stop_; }
  void erase_clean_stop() {}
  [[nodiscard]] static bool leave_clean_stop(Incarnation, uint64_t) { return false; }

  const wire::CatalogAnchor& anchor() const { return memory_.anchor; }
  void set_anchor(const wire::CatalogAnchor& anchor) { memory_.anchor = anchor; }

  uint64_t free_bytes() const { return free_bytes(Purpose::kNewData); }
  wire::MemoryUse memory_use() const;

 private:
  Store(Runtime runtime, fleet::Memory& memory, double repair_reserve)
      : runtime_(runtime), memory_(memory), repair_reserve_(repair_reserve) {}

  Holding& holding(HoldingKey key) const;
  void replace(HoldingKey key, RecordId id, fleet::HeldRecord record);
  uint64_t free_bytes(Purpose purpose) const;

  Runtime runtime_;
  fleet::Memory& memory_;
  const double repair_reserve_;
  // The way down the tree is a dozen cache misses, and was a tenth of the whole simulation.
  mutable boost::unordered_flat_map<uint64_t, Holding*> shortcuts_;
  std::set<std::string> damaged_;
  uint64_t tenures_ = 0;
  std::optional<wire::CleanStop> clean_stop_;
};

}  // namespace shardkeep

// A node's storage with sizes in place of bytes, and no arena. core/store/storage.h says what each
// call does.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "base/runtime.h"
#include "core/store/storage.h"
#include "lab/fleet/records.h"

namespace shardkeep::fleet {

struct FakeHolding final : HoldingView {
  std::optional<RecordInfo> record_from(RecordId id) const override;
  std::optional<RecordInfo> record_after(RecordId id) const override;
  std::optional<RecordId> last_record() const override;
  Usage usage() const override;

  Records records;
  // The few headers that say more than a FakeRecord keeps, such as the link to a previous run.
  boost::container::flat_map<RecordId, wire::RecordHeader> whole_headers;
};

// What outlives a node's process.
struct Memory {
  void preload(HoldingKey key, const wire::StoredHolding& state, const PreloadedExtent& extent,
               Time now);
  void count(const FakeRecord& record, int64_t times);
  // As the real store would use them, near enough.
  uint64_t header_bytes() const { return 64 * (headers + fragments) + 128 * holdings.size(); }
  uint64_t index_bytes() const { return 48 * headers + 640 * holdings.size(); }

  uint64_t capacity_bytes = 0;
  std::map<HoldingKey, FakeHolding> holdings;
  HoldingsBySession sessions;
  wire::CatalogAnchor anchor;
  uint64_t fragment_bytes = 0;
  uint64_t fragments = 0;
  uint64_t headers = 0;
};

class FakeStorage final : public Storage {
 public:
  FakeStorage(Runtime runtime, Memory& memory, double repair_reserve);

  const FakeHolding* find(HoldingKey key) const override;
  std::optional<HoldingKey> holding_from(HoldingKey key) const override;
  const HoldingsBySession& sessions() const override { return memory_.sessions; }

  [[nodiscard]] bool adopt(HoldingKey key, const wire::StoredHolding& state) override;
  void erase(HoldingKey key) override;
  [[nodiscard]] bool set_vote(HoldingKey key, const wire::Vote& vote) override;
  void set_stamp(HoldingKey key, uint64_t stamp) override { holding(key).stamp = stamp; }

  Bytes receive_buffer(size_t size, Purpose purpose) override;
  [[nodiscard]] bool put(HoldingKey key, const wire::RecordHeader& header, const Bytes& fragment,
                         uint64_t checksum, Purpose purpose) override;
  [[nodiscard]] bool put_header(HoldingKey key, const wire::RecordHeader& header,
                                Purpose purpose) override;

  std::optional<wire::RecordHeader> header(HoldingKey key, RecordId id) override;
  bool has_fragment(HoldingKey key, RecordId id) const override;
  std::optional<Bytes> fragment(HoldingKey key, RecordId id) override;
  bool verify(HoldingKey key, RecordId id) override;
  std::set<std::string> take_damaged() override { return std::exchange(damaged_, {}); }

  void drop_fragment(HoldingKey key, RecordId id) override;
  void erase_record(HoldingKey key, RecordId id) override;

  const wire::CatalogAnchor& anchor() const override { return memory_.anchor; }
  bool set_anchor(const wire::CatalogAnchor& anchor) override {
    memory_.anchor = anchor;
    return true;
  }

  uint64_t largest_free_bytes() const override { return free_bytes(); }
  uint64_t free_bytes() const override { return free_bytes(Purpose::kNewData); }
  wire::MemoryUse memory_use() const override;

 private:
  FakeHolding& holding(HoldingKey key) const;
  void keep_if_unusual(HoldingKey key, const wire::RecordHeader& header);
  void replace(HoldingKey key, RecordId id, FakeRecord record);
  uint64_t free_bytes(Purpose purpose) const;

  Runtime runtime_;
  Memory& memory_;
  const double repair_reserve_;
  // The way down the tree is a dozen cache misses, and was a tenth of the whole simulation.
  mutable boost::unordered_flat_map<uint64_t, FakeHolding*> lookup_cache_;
  std::set<std::string> damaged_;
  uint64_t generations_ = 0;
};

}  // namespace shardkeep::fleet

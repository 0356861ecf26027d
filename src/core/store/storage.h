// What a node's roles need from the place where it keeps its holdings. `Store` implements this on
// the arena. The fleet simulator implements it with sizes in place of bytes.
#pragma once

#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/runtime.h"
#include "core/store/arena.h"
#include "core/store/holding_state.h"
#include "core/store/unlisted_bytes.h"
#include "wire/joined_headers.h"
#include "wire/status.pb.h"

namespace shardkeep {

struct HoldingKey {
  ExtentId extent{};
  uint32_t slot = 0;
  auto operator<=>(const HoldingKey&) const = default;
};

using HoldingsBySession = std::map<std::string, boost::container::small_flat_set<HoldingKey, 1>>;

struct RecordInfo {
  RecordId id;
  bool has_fragment = false;
  size_t fragment_bytes = 0;
};

// One slot of one extent, as this node holds it.
class HoldingView {
 public:
  struct Usage {
    size_t records = 0;
    uint64_t bytes = 0;  // Of the state, the headers and the fragments.
  };

  // Records are in the order of their ids. Each call searches anew, so a walk may erase records.
  virtual std::optional<RecordInfo> record_from(RecordId id) const = 0;
  virtual std::optional<RecordInfo> record_after(RecordId id) const = 0;
  virtual std::optional<RecordId> last_record() const = 0;
  virtual Usage usage() const = 0;

  // A full arena keeps only the id of the successor that a closed mark names, so a restart loses
  // the rest. The slot then reports nothing until the garbage collector has had the rest from etcd.
  bool lacks_its_successor() const { return state.has_abridged_successor(); }

  HoldingState state;
  // Changes whenever the holding is adopted, which voids every earlier proof that it is garbage.
  uint64_t generation = 0;
  // When it was first adopted. That is Time::min() if an earlier process did so.
  Time created_at = Time::min();
  Time adopted_at;         // Or when this process started.
  uint64_t stamp = 0;      // Of the last steward that listed it. Not kept in the arena.
  uint64_t integrity = 0;  // As in wire::Listing. Not kept in the arena.

 protected:
  ~HoldingView() = default;
};

class Storage {
 public:
  virtual ~Storage() = default;

  virtual const HoldingView* find(HoldingKey key) const = 0;
  // The first holding from `key` on, or after it, in the order of the keys.
  virtual std::optional<HoldingKey> holding_from(HoldingKey key) const = 0;
  std::optional<HoldingKey> holding_after(HoldingKey key) const {
    return holding_from({key.extent, key.slot + 1});
  }
  // By the session's name, under which there may be holdings of deleted sessions too.
  virtual const HoldingsBySession& sessions() const = 0;

  // Here and below, false means that memory is full, and that nothing changed. `adopt` begins a new
  // generation, either of a new holding with this state, or of an existing one as it is.
  [[nodiscard]] virtual bool adopt(HoldingKey key, const wire::StoredHolding& state) = 0;

  // The calls that follow need a holding that exists. They ignore records that do not.
  virtual void erase(HoldingKey key) = 0;
  [[nodiscard]] virtual bool set_vote(HoldingKey key, const wire::Vote& vote) = 0;
  // The same, and until the next vote there is room for a mark with a label of that size (R22).
  [[nodiscard]] virtual bool set_vote_with_room(HoldingKey key, const wire::Vote& vote,
                                                size_t /*label_bytes*/) {
    return set_vote(key, vote);
  }
  virtual void set_stamp(HoldingKey key, uint64_t stamp) = 0;

  // Memory that put() takes without a copy, or none.
  virtual Bytes receive_buffer(size_t size, Purpose purpose) = 0;
  // Each adds only what is not there yet. The caller has verified `checksum`.
  [[nodiscard]] virtual bool put(HoldingKey key, const wire::RecordHeader& header,
                                 const Bytes& fragment, uint64_t checksum, Purpose purpose) = 0;
  [[nodiscard]] virtual bool put_header(HoldingKey key, const wire::RecordHeader& header,
                                        Purpose purpose) = 0;

  // A record whose header turns out to be damaged is erased.
  virtual std::optional<wire::RecordHeader> header(HoldingKey key, RecordId id) = 0;
  // The same, for a listing. Returns whether there was a header.
  virtual bool join_header_to(std::string& joined, HoldingKey key, RecordId id) {
    const auto found = header(key, id);
    if (found) join_header(joined, *found);
    return found.has_value();
  }
  virtual bool has_fragment(HoldingKey key, RecordId id) const = 0;
  // In place and unchecked. The bytes stay as they are for as long as they have an owner.
  virtual std::optional<Bytes> fragment(HoldingKey key, RecordId id) = 0;
  // The same without an owner, so only until the store changes. If it is empty, use the above.
  virtual ByteView glance_at_fragment(HoldingKey /*key*/, RecordId /*id*/) const { return {}; }
  // Whether the fragment is there and intact. A damaged one is dropped.
  virtual bool verify(HoldingKey key, RecordId id) = 0;
  // The sessions of which something was dropped as damaged since the last call.
  virtual std::set<std::string> take_damaged() = 0;

  virtual void drop_fragment(HoldingKey key, RecordId id) = 0;
  virtual void erase_record(HoldingKey key, RecordId id) = 0;
  // Takes time in proportion to the holding's records once, and not for each of these.
  virtual void erase_records(HoldingKey key, const std::set<RecordId>& ids) {
    for (const RecordId id : ids) erase_record(key, id);
  }

  virtual const wire::CatalogAnchor& anchor() const = 0;
  // Kept in this process even if the arena has no room for it, in which case it returns false.
  virtual bool set_anchor(const wire::CatalogAnchor& anchor) = 0;

  virtual uint64_t free_bytes() const = 0;
  // The largest contiguous part of that. A fragment must be contiguous, so a larger one fits only
  // if others can be moved out of its way.
  virtual uint64_t largest_free_bytes() const = 0;
  // With the reserves that a note of drops may take, since it lets whole slots go.
  virtual uint64_t room_for_notes() const { return free_bytes(); }
  virtual wire::MemoryUse memory_use() const = 0;

  UnlistedBytes& unlisted() { return unlisted_; }
  const UnlistedBytes& unlisted() const { return unlisted_; }

 private:
  UnlistedBytes unlisted_;
};

}  // namespace shardkeep

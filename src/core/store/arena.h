// Divides a span of memory between entries and fragments, enforces the reserves, and keeps a
// fragment's bytes in place while they are in use. Only the store knows what the entries mean.
#pragma once

#include <memory>
#include <optional>

#include "base/bytes.h"
#include "base/runtime.h"
#include "core/store/format.h"
#include "core/store/free_space.h"

namespace shardkeep {

// What memory is wanted for. Each purpose may use a reserve that those before it may not (R12).
enum class Purpose {
  kNewData,
  kRepair,
  kRoll,     // New slots, and votes with the whole of a successor: a full cluster can still roll.
  kControl,  // Truncations, which go on when rolls have taken all that they may.
  kVote,     // A full cluster can still be resumed.
};

class Arena {
 public:
  // `memory` has passed claim_arena().
  Arena(ByteSpan memory, Witness& witness, double repair_reserve);

  // A restart first passes every entry by rising offset, then every fragment by falling offset.
  void recover_entry(Place place);
  // Returns false if no fragment can be at that place.
  bool recover_fragment(uint64_t offset, uint64_t size);

  std::optional<Place> add_entry(const wire::StoredEntry& entry, Purpose purpose);
  std::optional<wire::StoredEntry> entry_at(Place place) const;
  std::optional<std::string_view> header_at(Place place) const {
    return read_header(memory_, place);
  }
  ByteView bytes_at(Place place) const { return memory_.subspan(place.offset(), place.size()); }
  // Does nothing if the place is empty, as does remove_fragment().
  void remove_entry(Place place);

  // Memory to receive a fragment in, or none. It is freed with its last owner, unless it has been
  // added as a fragment. Owners may outlive the arena, but must be dropped on its thread.
  Bytes receive_buffer(size_t size, Purpose purpose);
  // Takes a receive buffer without a copy, and copies any other memory.
  std::optional<Place> add_fragment(const Bytes& bytes, Purpose purpose);
  Bytes lend(Place fragment);
  bool is_lent(Place fragment) const;
  // Its memory is reused only once it is no longer lent. `until_reused` is kept for that long.
  void remove_fragment(Place fragment, Pending until_reused = nullptr);

  // For when there are enough free bytes, but only in holes that are too small. Finds offsets
  // between which nothing is lent, and the holes add up to `size`. A hole reaches up to the end.
  // Each search begins where the last one ended.
  std::optional<FreeSpace::Range> find_stretch(size_t size, Purpose purpose);
  // Adds a copy of a fragment, at the upper end of the hole that ends at `below`, or else anywhere.
  std::optional<Place> copy_fragment(Place fragment, std::optional<uint64_t> below);

  // For when the table's holes are all that keeps a fragment from its place. The offset from which
  // entries have to move into them.
  std::optional<uint64_t> table_in_the_way(size_t size, Purpose purpose) const;
  // Moves an entry into the smallest hole that it fits, unless there is none or it is damaged.
  bool move_entry(Place& place);
  uint64_t table_end() const { return kTableStart + table_.end(); }
  uint64_t first_table_hole() const;  // Its offset, or else that of the table's end.

  uint64_t lowest_fragment() const;  // Its offset, or else that of the fragments' upper end.
  uint64_t largest_fragment_hole() const;

  // What rolls would add for good if every session had to roll. New data leaves that free.
  void owe_to_rolls(int64_t more_bytes) { owed_to_rolls_bytes_ += more_bytes; }

  uint64_t capacity_bytes() const { return memory_.size(); }
  uint64_t free_bytes(Purpose purpose) const;
  uint64_t largest_free_bytes(Purpose purpose) const;
  uint64_t entry_bytes() const { return table_.used_bytes(); }
  uint64_t fragment_bytes() const;
  size_t index_bytes() const;

 private:
  struct Fragments;
  struct Return;

  bool is_receive_buffer(const Bytes& bytes) const;
  uint64_t kept_from_new_data(uint64_t for_the_table) const;
  uint64_t kept_from_fragments(Purpose purpose) const;
  uint64_t fragment_limit(Purpose purpose) const;  // How far the fragments may reach.
  // How many more bytes the table has for entries of this size.
  uint64_t table_room(uint64_t entry_size, Purpose purpose) const;
  // How far the table may reach.
  uint64_t table_limit(Purpose purpose) const;

  ByteSpan memory_;
  Witness& witness_;
  uint64_t shared_bytes_;  // Between the label and the end of the last fragment.
  uint64_t table_reserve_bytes_;
  uint64_t repair_reserve_bytes_;
  uint64_t owed_to_rolls_bytes_ = 0;
  uint64_t searched_up_to_ = 0;
  FreeSpace table_;
  std::shared_ptr<Fragments> fragments_;  // Shared with the owners of what is lent.
};

}  // namespace shardkeep

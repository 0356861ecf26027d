// Fragments that are arriving in pieces. The pieces wait on the heap, so a writer that stops half
// way takes none of the arena. In a crowd the heap's share runs out. A fragment then gets its place
// in the arena at once, so that no writer ever loses its pieces to another.
//
// Pieces are dropped when no more follow, and at a restart. The writer then learns that its
// fragment is not stored, and sends it again.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/range_set.h"
#include "base/runtime.h"
#include "core/store/storage.h"

namespace shardkeep {

class PartialFragments {
 public:
  using Name = std::pair<HoldingKey, RecordId>;

  struct Progress {
    enum State : uint8_t { kPartial, kWhole, kFull, kDropped } state = kPartial;
    Bytes fragment;  // If it is whole. This is a receive buffer of the store.
  };

  PartialFragments(Clock& clock, Storage& store) : clock_(clock), store_(store) {}

  // The holding must exist, and the piece must lie within the fragment. Unless the fragment stays
  // partial, it is dropped.
  Progress add(const Name& name, size_t fragment_bytes, size_t offset, Bytes piece);

 private:
  struct Partial {
    size_t fragment_bytes = 0;
    std::string tenant;
    Time last_piece{};
    RangeSet received;
    std::vector<std::pair<size_t, Bytes>> on_heap;  // With their offsets. They may overlap.
    size_t heap_bytes = 0;
    Bytes in_arena;
    Pending counted;  // For the quota, while it is in the arena.
  };
  using Partials = std::map<Name, Partial>;

  bool make_room_for(const std::string& tenant);
  bool move_to_arena(Partial& partial);
  Progress end(Partials::iterator partial, Progress::State state);
  void drop_idle_later();

  Clock& clock_;
  Storage& store_;
  Partials partials_;
  std::map<std::string, std::set<Name>> by_tenant_;
  size_t heap_bytes_ = 0;
  Pending sweep_;
};

}  // namespace shardkeep

// Fragments that are arriving in pieces. The pieces wait on the heap, so a writer that stops half
// way pins no more memory than it has sent, and none of the arena. They may be dropped at any time:
// the writer then learns that its fragment is not stored, and sends it again.
#pragma once

#include <map>
#include <optional>

#include "base/runtime.h"
#include "core/store/storage.h"

namespace shardkeep {

class PartialFragments {
 public:
  using Name = std::pair<HoldingKey, RecordId>;
  using Pieces = std::map<size_t, Bytes>;  // By offset. They may overlap.

  explicit PartialFragments(Clock& clock) : clock_(clock) {}

  // The piece must lie within the fragment. If that is now whole, its pieces are returned and
  // forgotten.
  std::optional<Pieces> add(const Name& name, size_t fragment_bytes, size_t offset, Bytes piece);

 private:
  struct Partial {
    size_t fragment_bytes = 0;
    size_t charged_bytes = 0;
    Time last_piece{};
    Pieces pieces;
  };
  using Partials = std::map<Name, Partial>;

  Pieces remove(Partials::iterator partial);
  void drop_idle_later();

  Clock& clock_;
  Partials partials_;
  size_t charged_bytes_ = 0;
  Pending sweep_;
};

}  // namespace shardkeep

// A notice says which nodes a swap may be about to take out of their slots (R2).
#pragma once

#include "wire/slot.pb.h"

namespace shardkeep {

// Returns whether `known` has changed. Only the highest revision counts, because no swap for an
// earlier one can take effect any more.
inline bool add_notice(wire::Notice& known, const wire::Notice& other) {
  if (other.revision() < known.revision()) return false;
  const bool is_later = other.revision() > known.revision();
  if (is_later) known.Clear();
  const uint64_t added = (other.retired() & ~known.retired()) |
                         (other.cancelled() & ~known.cancelled()) |
                         (other.vacated() & ~known.vacated());
  known.set_revision(other.revision());
  known.set_retired(known.retired() | other.retired());
  known.set_cancelled(known.cancelled() | other.cancelled());
  known.set_vacated(known.vacated() | other.vacated());
  return is_later || added != 0;
}

}  // namespace shardkeep

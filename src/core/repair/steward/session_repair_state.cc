#include "core/repair/steward/session_repair_state.h"

#include <algorithm>

#include "core/paxos/mark.h"
#include "core/repair/context/time_to_live.h"

namespace shardkeep::repair {

bool SessionRepairState::knows(ExtentId extent, const wire::Mark& other) const {
  return extent == open && other.ballot() == mark.ballot() && length_of(other) == length_of(mark);
}

void SessionRepairState::set_mark(ExtentId extent, const wire::Mark& chosen, Time now) {
  if (std::exchange(open, extent) != extent) reserved_since.reset();
  mark = chosen;
  used_at = now;
  orphans_since.reset();
}

void SessionRepairState::start_empty(const wire::Manifest& manifest, Time now) {
  set_mark(ExtentId{open_extent(manifest).id()}, open_extent(manifest).mark(), now);
  end_sought_in = open;
  changes_scanned = changes_repaired = changes;
  lost_blocks = 0;
  busy = false;
  if (const auto ttl = time_to_live(manifest, mark)) schedule.pass_by(now + *ttl);
}

// A receipt says what was stored, not what has survived. So it counts only if no holder has changed
// since a scan last found all of them well.
bool SessionRepairState::follow(const wire::Accept& accept, Time now) {
  const wire::Mark& next = accept.mark();
  if (ExtentId{accept.slot().extent()} != open || next.closed() || !precedes(mark, next) ||
      !is_well() || changes_repaired != changes || orphans_since ||
      next.ttl().serial() != mark.ttl().serial() || next.ttl().ms() != mark.ttl().ms()) {
    return false;
  }
  if (next.ballot() == mark.ballot()) {
    const auto& receipts = accept.receipts();
    if (length_of(mark) + receipts.size() != length_of(next) ||
        std::ranges::any_of(receipts, [](uint32_t margin) { return margin >= kMaxSlots; })) {
      return false;
    }
    for (const uint32_t margin : receipts) ++blocks.by_margin[margin];
  } else if (length_of(next) != length_of(mark) ||
             next.last_run().ballot() != mark.last_run().ballot()) {
    return false;  // A new ballot, as a resume takes one, must have found the same log.
  }
  mark = next;
  used_at = now;
  return true;
}

}  // namespace shardkeep::repair

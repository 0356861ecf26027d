#include "core/repair/steward/known_mark.h"

#include <algorithm>

#include "core/paxos/mark.h"
#include "core/repair/tuning.h"
#include "wire/extent.h"
#include "wire/fork.h"

namespace shardkeep::repair {
namespace {

std::optional<Time> since(bool holds, std::optional<Time> before, Time now) {
  return holds ? std::optional(before.value_or(now)) : std::nullopt;
}

}  // namespace

bool KnownMark::is(ExtentId extent, const wire::Mark& other) const {
  return extent == extent_ && other.ballot() == mark_.ballot() &&
         length_of(other) == length_of(mark_);
}

void KnownMark::set(ExtentId extent, const wire::Mark& chosen, Time now) {
  if (std::exchange(extent_, extent) != extent) reserved_since_.reset();
  mark_ = chosen;
  used_at_ = now;
  orphans_since_.reset();
}

bool KnownMark::follow(const wire::Accept& accept, Time now) {
  const wire::Mark& next = accept.mark();
  if (ExtentId{accept.slot().extent()} != extent_ || next.closed() || ends_the_session(next) ||
      !precedes(mark_, next) || orphans_since_ || next.ttl().serial() != mark_.ttl().serial() ||
      next.ttl().ms() != mark_.ttl().ms()) {
    return false;
  }
  if (next.ballot() == mark_.ballot()) {
    const auto& receipts = accept.receipts();
    if (length_of(mark_) + receipts.size() != length_of(next) ||
        std::ranges::any_of(receipts, [](uint32_t margin) { return margin >= kMaxSlots; })) {
      return false;
    }
  } else if (length_of(next) != length_of(mark_) ||
             next.last_run().ballot() != mark_.last_run().ballot()) {
    return false;  // A new ballot, as a resume takes one, must have found the same log.
  }
  mark_ = next;
  used_at_ = now;
  return true;
}

void KnownMark::note_orphans(uint32_t end, Time now) {
  if (end > std::exchange(orphans_end_, end)) orphans_since_.reset();
  orphans_since_ = since(end > 0, orphans_since_, now);
  are_orphans_old_ = orphans_since_ && now - *orphans_since_ >= kOrphanGrace;
}

void KnownMark::note_successor(bool is_reserved, Time now) {
  reserved_since_ = since(is_reserved, reserved_since_, now);
}

}  // namespace shardkeep::repair

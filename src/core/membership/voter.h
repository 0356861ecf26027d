// Whether a slot's vote still exists, as far as the member list tells (R4).
#pragma once

#include "core/membership/membership.h"

namespace shardkeep {

// Null unless the slot's holder is a member, in the incarnation that has the vote.
inline const KnownMember* voter_of(const wire::Slot& slot, const Membership& membership) {
  const KnownMember* known = membership.find(NodeId{slot.holder().node()});
  return known && known->member().incarnation() == slot.holder().incarnation() ? known : nullptr;
}

}  // namespace shardkeep

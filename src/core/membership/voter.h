// Whether a slot's vote still exists, as far as the member list tells (R4, R18).
#pragma once

#include "core/membership/membership.h"

namespace shardkeep {

inline bool has_cold_votes_of(const wire::Member& member, uint64_t incarnation) {
  return std::ranges::count(member.cold_incarnations(), incarnation) > 0;
}

inline bool has_votes_of(const wire::Member& member, uint64_t incarnation) {
  return member.incarnation() == incarnation || has_cold_votes_of(member, incarnation);
}

// Null unless the slot's holder is a member that has the vote, warm or cold.
inline const KnownMember* voter_of(const wire::Slot& slot, const Membership& membership) {
  const KnownMember* known = membership.find(NodeId{slot.holder().node()});
  return known && has_votes_of(known->member(), slot.holder().incarnation()) ? known : nullptr;
}

}  // namespace shardkeep

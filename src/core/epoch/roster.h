// A snapshot of etcd lacks the nodes that joined after it. So each node keeps a *roster*, which is
// the sum of the members' ids. It shows whether all are back after a rollback (R8).
#pragma once

#include "base/hash.h"
#include "core/membership/member_list.h"

namespace shardkeep::epoch {

inline uint64_t share_in_a_roster(NodeId node) { return mix(raw(node), 0); }

inline uint64_t roster_of(const MemberList& members) {
  uint64_t roster = 0;
  for (const auto& [name, known] : members.by_name())
    roster += known.member().departed() ? 0 : share_in_a_roster(known.id());
  return roster;
}

}  // namespace shardkeep::epoch

// What a manifest and the member list say together: who is a session's steward, and how many of its
// holders can vote.
#pragma once

#include <algorithm>
#include <optional>

#include "core/membership/membership.h"
#include "wire/extent.h"

namespace shardkeep::repair {

// Chooses by rendezvous hash among the open extent's holders that are up and still have their vote,
// because those know the manifest and see every mark. Those with the least handicap go first. If
// nodes disagree, they only waste work.
std::optional<NodeId> steward_of(const wire::Manifest& manifest, const Membership& membership);

// For the jobs that one node does for the whole cluster: the first by name of the members that are
// up and have the least handicap. Null if none is up.
const KnownMember* first_able_member(const Membership& membership);

// Whether the manifest names a member that is down. Nodes that have departed do not count.
bool has_a_holder_down(const wire::Manifest& manifest, const Membership& membership);

// How many of the extent's holders are up, and still have their vote.
int votes_of(const wire::Extent& extent, const Membership& membership);

// Whether most of its holders still have their vote, up or not. Nodes that were forgotten or
// replaced never answer, so a scan cannot tell that they are gone.
bool may_regain_a_majority(const wire::Extent& open, const Membership& membership);

// Whether most of the open extent's holders are up, and still have their vote.
bool has_a_majority(const wire::Manifest& manifest, const Membership& membership);

// Whether some holder in the manifest, old, incoming or parked, matches.
template <typename Predicate>
bool names_any(const wire::Manifest& manifest, Predicate matches) {
  return std::ranges::any_of(manifest.extents(), [&](const wire::Extent& extent) {
    return std::ranges::any_of(extent.slots(), [&](const wire::Slot& slot) {
      const auto node_of = [](const wire::Holder& holder) { return NodeId{holder.node()}; };
      return matches(NodeId{slot.holder().node()}) ||
             std::ranges::any_of(slot.parked(), matches, node_of) ||
             (slot.has_incoming() && matches(NodeId{slot.incoming().node()}));
    });
  });
}

// Unless the disks say otherwise, such a session lacks nothing but a new extent (R18).
bool awaits_only_its_revival(const wire::Extent& open, const Membership& membership);

}  // namespace shardkeep::repair

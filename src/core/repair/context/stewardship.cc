#include "core/repair/context/stewardship.h"

#include "base/hash.h"
#include "core/membership/voter.h"

namespace shardkeep::repair {

std::optional<NodeId> steward_of(const wire::Manifest& manifest, const Membership& membership) {
  std::optional<NodeId> best;
  std::tuple<bool, int64_t, uint64_t> best_rank;
  for (const wire::Slot& slot : open_extent(manifest).slots()) {
    const KnownMember* known = membership.find(NodeId{slot.holder().node()});
    if (!known || !known->up) continue;
    const std::tuple rank(known->member().incarnation() == slot.holder().incarnation(),
                          -int64_t{known->rumour.handicap()}, mix(manifest.id(), raw(known->id())));
    if (!best || rank > best_rank) std::tie(best, best_rank) = std::pair(known->id(), rank);
  }
  return best;
}

const KnownMember* first_able_member(const Membership& membership) {
  const KnownMember* best = nullptr;
  for (const auto& [name, known] : membership.member_list().by_name()) {
    if (known.up && (!best || known.rumour.handicap() < best->rumour.handicap())) best = &known;
    if (best && best->rumour.handicap() == 0) break;
  }
  return best;
}

bool has_a_holder_down(const wire::Manifest& manifest, const Membership& membership) {
  return names_any(manifest, [&](NodeId node) {
    return (membership.find(node) && !membership.is_up(node)) ||
           membership.member_list().find_displaced(node);
  });
}

int votes_of(const wire::Extent& extent, const Membership& membership) {
  return static_cast<int>(std::ranges::count_if(extent.slots(), [&](const wire::Slot& slot) {
    const KnownMember* voter = voter_of(slot, membership);
    return voter && voter->up;
  }));
}

bool may_regain_a_majority(const wire::Extent& open, const Membership& membership) {
  const auto may_vote = [&](const wire::Slot& slot) {
    const NodeId node{slot.holder().node()};
    const KnownMember* displaced = membership.member_list().find_displaced(node);
    const KnownMember* known = displaced ? displaced : membership.find(node);
    return known && known->member().incarnation() == voter_in(slot);
  };
  return std::ranges::count_if(open.slots(), may_vote) >= majority_of(open);
}

bool awaits_only_its_revival(const wire::Extent& open, const Membership& membership) {
  const auto cannot_testify = [&](const wire::Slot& slot) {
    const KnownMember* known = membership.find(NodeId{slot.holder().node()});
    return !known || !known->up || !known->member().has_disk();
  };
  return !may_regain_a_majority(open, membership) &&
         std::ranges::count_if(open.slots(), cannot_testify) <= open.code().tolerance();
}

bool has_a_majority(const wire::Manifest& manifest, const Membership& membership) {
  const wire::Extent& open = open_extent(manifest);
  return votes_of(open, membership) >= majority_of(open);
}

}  // namespace shardkeep::repair

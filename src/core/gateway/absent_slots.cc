#include "core/gateway/absent_slots.h"

#include <algorithm>
#include <utility>

#include "wire/extent.h"

namespace shardkeep {

std::vector<wire::Slot> choose_absent(const Topology& topology, const Membership& membership,
                                      const std::function<bool(size_t)>& has_failed, int lacking,
                                      const wire::Extent& open, const wire::Code& code) {
  int racks_up = 0;
  for (size_t rack = 0; rack < topology.racks().size(); ++rack) racks_up += !has_failed(rack);
  if (racks_up >= fewest_racks(membership.settings())) return {};
  if (std::cmp_greater(lacking, code.tolerance())) return {};

  // Release 0.3.0 would call such a slot gone, and count it as told of a revival (R18). Beside that
  // release it therefore never gets a vote, and nor does that of a node that has departed.
  const bool may_vote = std::ranges::all_of(membership.member_list().by_name(), [](auto& entry) {
    return entry.second.replaced || entry.second.member().knows_absent_slots();
  });
  std::vector<wire::Slot> absent;
  for (const wire::Slot& slot : open.slots()) {
    const KnownMember* known = membership.find(NodeId{slot.holder().node()});
    if (known && known->member().rack() != slot.holder().rack()) continue;
    const auto rack = topology.index_of(slot.holder().rack());
    if (rack && !has_failed(*rack)) continue;
    wire::Holder& holder = *absent.emplace_back().mutable_holder() = slot.holder();
    holder.set_incarnation(known && may_vote ? kAbsent : 0);
    if (is_absent(absent.back())) absent.back().set_absent_voter(known->member().incarnation());
    if (std::ssize(absent) == lacking) return absent;
  }
  return {};
}

}  // namespace shardkeep

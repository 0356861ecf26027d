#include "core/gateway/absent_slots.h"

#include <algorithm>
#include <utility>

#include "wire/extent.h"

namespace shardkeep {

std::vector<wire::Holder> choose_absent(const Topology& topology, const Membership& membership,
                                        const std::function<bool(size_t)>& is_usable,
                                        const wire::Extent& open, const wire::Code& code) {
  const auto is_up = [&](const Rack::Node& node) { return membership.is_up(node.id); };
  int lacking = width_of(code);
  int racks_up = 0;
  for (size_t rack = 0; rack < topology.racks().size(); ++rack) {
    if (is_usable(rack)) --lacking;
    if (std::ranges::any_of(topology.racks()[rack].nodes, is_up)) ++racks_up;
  }
  if (racks_up >= fewest_racks(membership.settings())) return {};
  if (std::cmp_greater(lacking, code.tolerance())) return {};

  std::vector<wire::Holder> absent;
  for (const wire::Slot& slot : open.slots()) {
    const KnownMember* known = membership.find(NodeId{slot.holder().node()});
    if (known && (known->up || known->member().rack() != slot.holder().rack())) continue;
    const auto rack = topology.index_of(slot.holder().rack());
    if (rack && is_usable(*rack)) continue;
    absent.emplace_back(slot.holder()).set_incarnation(kAbsent);
    if (std::ssize(absent) == lacking) return absent;
  }
  return {};
}

}  // namespace shardkeep

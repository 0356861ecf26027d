#include "core/catalog/announcer.h"

#include <algorithm>

#include "core/catalog/tuning.h"

namespace shardkeep {

std::set<NodeId> nodes_of(const wire::Manifest& manifest) {
  std::set<NodeId> nodes;
  const auto add_nodes = [&](const wire::Extent& extent) {
    for (const auto& slot : extent.slots()) {
      nodes.insert(NodeId{slot.holder().node()});
      if (slot.has_incoming()) nodes.insert(NodeId{slot.incoming().node()});
      for (const wire::Holder& parked : slot.parked()) nodes.insert(NodeId{parked.node()});
    }
  };
  std::ranges::for_each(manifest.extents(), add_nodes);
  std::ranges::for_each(manifest.successors(), add_nodes);
  return nodes;
}

void Announcer::announce(wire::Request request, const std::set<NodeId>& nodes) {
  const auto shared = std::make_shared<const wire::Request>(std::move(request));
  const size_t bytes = shared->ByteSizeLong();
  int told = 0;
  for (const NodeId node : nodes) {
    const KnownMember* peer = membership_.find(node);
    if (!peer || !peer->up) continue;
    if (calls_.size() >= kMaxHintsInFlight) calls_.erase(calls_.begin());
    runtime_.counters.add("catalog.hints");
    runtime_.counters.add("catalog.hint_bytes", bytes);
    const uint64_t number = sent_++;
    calls_[number].timer = runtime_.clock.after(
        told++ / kHintsPerBurst * kPauseBetweenHintBursts,
        [=, this, address = peer->member().address()] { send(number, address, node, *shared); });
  }
}

void Announcer::send(uint64_t number, const Address& address, NodeId node,
                     const wire::Request& request) {
  const auto forget = [this, number](auto&&...) { calls_.erase(uint64_t{number}); };
  Call& call = calls_.at(number);
  call.call = transport_.call_node(address, node, membership_.cluster(), request, {}, forget);
  call.timer = runtime_.clock.after(kHintTimeout, forget);
}

}  // namespace shardkeep

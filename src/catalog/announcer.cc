#include "catalog/announcer.h"

namespace shardkeep {
namespace {

constexpr size_t kMaxCalls = 8192;
constexpr Duration kPatience = 5s;

}  // namespace

std::set<NodeId> nodes_of(const wire::Manifest& manifest) {
  std::set<NodeId> nodes;
  for (const auto& extent : manifest.extents()) {
    for (const auto& slot : extent.slots()) {
      nodes.insert(NodeId{slot.holder().node()});
      if (slot.has_incoming()) nodes.insert(NodeId{slot.incoming().node()});
    }
  }
  return nodes;
}

void Announcer::announce(const wire::Request& request, const std::set<NodeId>& nodes) {
  const size_t bytes = request.ByteSizeLong();
  for (const NodeId node : nodes) {
    const KnownMember* peer = membership_.find(node);
    if (!peer || !peer->up) continue;
    if (calls_.size() >= kMaxCalls) calls_.erase(calls_.begin());
    runtime_.counters.add("catalog.hints");
    runtime_.counters.add("catalog.hint_bytes", bytes);
    const uint64_t number = sent_++;
    const auto forget = [this, number](auto&&...) { calls_.erase(uint64_t{number}); };
    calls_[number] = {transport_.call(peer->member().address(), request, {}, forget),
                      runtime_.clock.after(kPatience, forget)};
  }
}

}  // namespace shardkeep

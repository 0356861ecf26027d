#include "core/manifests/announcer.h"

#include <algorithm>

#include "core/manifests/tuning.h"
#include "wire/extent.h"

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
  // The holders of a new session need its hint as their landmark, before they take its first write.
  const bool is_new = shared->manifest_changed().manifest().extents_size() == 1;
  const int burst = is_new ? kMaxSlots : kHintsPerBurst;
  int told = 0;
  for (const NodeId node : nodes) {
    const KnownMember* peer = membership_.find(node);
    if (!peer || !peer->up) continue;
    if (calls_.size() >= kMaxHintsInFlight) calls_.erase(calls_.begin());
    runtime_.counters.add("catalog.hints");
    runtime_.counters.add("catalog.hint_bytes", bytes);
    const uint64_t number = sent_++;
    calls_[number].timer = runtime_.clock.after(
        told++ / burst * kPauseBetweenHintBursts,
        [=, this, address = peer->member().address()] { send(number, address, node, *shared); });
  }
}

void Announcer::announce_soon(wire::Request request, const std::set<NodeId>& nodes) {
  if (!period_) period_ = runtime_.clock.after(kHintBatchPeriod, [this] { send_all_waiting(); });
  if (++changes_in_period_ <= kChangesBeforeHintBatches && !was_busy_)
    return announce(std::move(request), nodes);
  const auto hint =
      std::make_shared<const wire::ManifestChanged>(std::move(*request.mutable_manifest_changed()));
  for (const NodeId node : nodes) {
    auto& waiting = waiting_[node];
    waiting.push_back(hint);
    if (waiting.size() == kMaxHintsInBatch) send_waiting(node);
  }
}

void Announcer::send_waiting(NodeId node) {
  const auto hints = std::move(waiting_.extract(node).mapped());
  wire::Request request;
  *request.mutable_manifest_changed() = *hints.front();
  for (size_t i = 1; i < hints.size(); ++i) *request.add_further_hints() = *hints[i];
  announce(std::move(request), {node});
}

void Announcer::send_all_waiting() {
  for (int left = kHintsPerBurst; left > 0; --left) {
    const auto next = waiting_.upper_bound(sent_up_to_);
    if (next != waiting_.end()) send_waiting(sent_up_to_ = next->first);
  }
  const bool has_more = waiting_.upper_bound(sent_up_to_) != waiting_.end();
  if (!has_more) {
    sent_up_to_ = {};
    waiting_.erase(NodeId{});  // Of a vacant slot.
    was_busy_ = std::exchange(changes_in_period_, 0) > kChangesBeforeHintBatches;
  }
  period_ = waiting_.empty() && !was_busy_
                ? nullptr
                : runtime_.clock.after(has_more ? kPauseBetweenHintBursts : kHintBatchPeriod,
                                       [this] { send_all_waiting(); });
}

void Announcer::send(uint64_t number, const Address& address, NodeId node,
                     const wire::Request& request) {
  const auto end = [this, number](auto&&...) { calls_.erase(uint64_t{number}); };
  Call& call = calls_.at(number);
  call.call = transport_.call_node(address, node, membership_.cluster(), request, {}, end);
  call.timer = runtime_.clock.after(kHintTimeout, end);
}

}  // namespace shardkeep

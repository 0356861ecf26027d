#include "core/repair/detect/link_check.h"

#include <algorithm>

#include "base/hash.h"
#include "core/repair/tuning.h"

namespace shardkeep::repair {

// A message that cannot get through blocks its connection, so it takes the one that only repair
// uses. It also goes past the peers' verdicts, which are about small messages.
void LinkCheck::run(std::function<void(bool)> done) {
  if (askers_.size() == kMaxAskersOfALinkCheck) return done(false);
  askers_.push_back(std::move(done));
  if (askers_.size() > 1) return;
  const std::vector<NodeId> nodes = partners();
  if (nodes.empty()) return end(true);
  wire::Request request;
  request.set_priority(wire::REPAIR_NO_MARGIN);
  request.mutable_echo();
  const auto on_reply = [this, asked = nodes.size()](const wire::Reply& reply) {
    if (reply.status() == wire::Reply::OK && 2 * ++echoes_ >= asked) end(true);
  };
  const ByteView padding = buffers_.emplace_back(echo()).span;
  for (const NodeId node : nodes) {
    const CallBuffers buffers{padding, buffers_.emplace_back(echo()).span};
    calls_.push_back(ctx_.client.peers.transport().call_node(
        ctx_.address_of(node), node, ctx_.membership.cluster(), request, buffers, on_reply));
  }
  timer_ = ctx_.runtime.clock.after(kEchoTimeout, [this] { end(false); });
}

Bytes LinkCheck::echo() {
  Bytes bytes = ctx_.runtime.buffers.take(kEchoBytes);
  std::ranges::fill(bytes.span, std::byte{});
  return bytes;
}

// The same ones every time, so that their connections are used again.
std::vector<NodeId> LinkCheck::partners() const {
  const auto topology = ctx_.health.topology();
  const auto rank = [this](NodeId node) { return mix(raw(ctx_.self()), raw(node)); };
  std::vector<NodeId> nodes;
  for (const Rack& rack : topology->racks()) {
    if (rack.name == ctx_.membership.self().rack()) continue;
    std::optional<NodeId> best;
    for (const Rack::Node& node : rack.nodes) {
      if ((!best || rank(node.id) < rank(*best)) && ctx_.membership.is_up(node.id)) best = node.id;
    }
    if (best) nodes.push_back(*best);
  }
  std::ranges::sort(nodes, {}, rank);
  nodes.resize(std::min(nodes.size(), kEchoPartners));
  return nodes;
}

void LinkCheck::end(bool works) {
  calls_.clear();
  buffers_.clear();
  echoes_ = 0;
  timer_ = nullptr;
  for (const auto& done : std::exchange(askers_, {})) done(works);
}

}  // namespace shardkeep::repair

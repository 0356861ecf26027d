#include "core/repair/eviction/shortage.h"

#include <algorithm>

#include "core/placement/code.h"
#include "core/repair/context/questions.h"
#include "core/repair/tuning.h"

namespace shardkeep::repair {
namespace {

using Sample = std::vector<std::vector<NodeId>>;  // By rack.

uint64_t bytes_lacking_at(const RepairContext& ctx, double free_share) {
  const auto capacity_bytes = static_cast<double>(ctx.membership.self().capacity_bytes());
  return static_cast<uint64_t>(std::max(kEvictionHeadroom - free_share, 0.0) * capacity_bytes);
}

// Nodes that are down or drained are left out, because their memory is of no use to new extents.
// So are the racks of a zone beyond those that one extent may use.
Sample draw_sample(RepairContext& ctx) {
  const auto topology = ctx.health.topology();
  std::vector<const Rack*> racks;
  for (const Rack& rack : topology->racks()) racks.push_back(&rack);
  std::ranges::shuffle(racks, ctx.runtime.random.engine());
  const size_t wanted = std::max<size_t>(kShortageRacks, fewest_racks(ctx.membership.settings()));
  const int most_in_zone = racks_counted_in_a_zone(ctx.membership.settings(), topology->zones());
  std::vector<int> in_zone(racks.size());
  Sample sample;
  for (const Rack* rack : racks) {
    std::vector<NodeId> nodes;
    for (const Rack::Node& node : rack->nodes) {
      if (ctx.membership.is_up(node.id) && !ctx.health.is_drained(node.id))
        nodes.push_back(node.id);
    }
    std::ranges::shuffle(nodes, ctx.runtime.random.engine());
    nodes.resize(std::min(nodes.size(), kShortageNodesPerRack));
    if (!nodes.empty() && in_zone[rack->zone]++ < most_in_zone) sample.push_back(std::move(nodes));
    if (sample.size() == wanted) break;
  }
  return sample;
}

// The cluster is as full as its median node. It is fuller if the racks with that much room are too
// few for an extent, and then the last rack that an extent needs decides.
double free_share_of(const RepairContext& ctx, const Sample& sample, const FreeMemoryByNode& free) {
  std::vector<double> of_nodes;
  std::vector<double> of_racks;
  for (const std::vector<NodeId>& rack : sample) {
    std::optional<double> best;
    for (const NodeId node : rack) {
      const KnownMember* known = ctx.membership.find(node);
      if (!known || !free.contains(node)) continue;
      of_nodes.push_back(share_of(known->member(), static_cast<double>(free.at(node).bytes)));
      best = std::max(best.value_or(0), of_nodes.back());
    }
    if (best) of_racks.push_back(*best);
  }
  // If so few racks answer, this node may be cut off, and no session has a majority among them.
  if (of_racks.size() <= tolerance_of(ctx.membership.settings())) return 1;
  // With too few racks for a new extent, sessions go on in the ones they have, and need every rack.
  const size_t needed = std::min<size_t>(fewest_racks(ctx.membership.settings()), of_racks.size());
  std::ranges::sort(of_nodes, std::greater());
  std::ranges::sort(of_racks, std::greater());
  return std::min(of_nodes[of_nodes.size() / 2], of_racks[needed - 1]);
}

}  // namespace

uint64_t bytes_lacking(const RepairContext& ctx) {
  const auto free_bytes = static_cast<double>(ctx.store.free_bytes());
  return bytes_lacking_at(ctx, share_of(ctx.membership.self(), free_bytes));
}

Pending ask_cluster_shortage(RepairContext& ctx, std::function<void(uint64_t)> done) {
  const Sample sample = draw_sample(ctx);
  std::set<NodeId> nodes;
  for (const std::vector<NodeId>& rack : sample) nodes.insert(rack.begin(), rack.end());
  return ask_free_memory(ctx, nodes,
                         [&ctx, sample, done = std::move(done)](const FreeMemoryByNode& free) {
                           done(bytes_lacking_at(ctx, free_share_of(ctx, sample, free)));
                         });
}

}  // namespace shardkeep::repair

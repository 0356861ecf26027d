#include "core/catalog/stop_notice.h"

#include <fmt/format.h>

namespace shardkeep {
namespace {

std::string key_of(NodeId node) { return fmt::format("stops/{:016x}", raw(node)); }

}  // namespace

Pending leave_stop_notice(Catalog& catalog, NodeId node, Callback<Ok> done) {
  const auto edit = [](const Catalog::Item&) { return Catalog::Change{"stopped"}; };
  return catalog.update(key_of(node), edit, Urgency::kForeground, [done](const auto& outcome) {
    done(outcome ? Status(Ok{}) : outcome.error());
  });
}

Pending find_stop_notices(Catalog& catalog, const std::vector<NodeId>& nodes,
                          Callback<std::vector<Revision>> done) {
  std::vector<std::string> keys;
  keys.reserve(nodes.size());
  for (const NodeId node : nodes) keys.push_back(key_of(node));
  return catalog.get(std::move(keys), Consistency::kAnyCopy, [done](const auto& items) {
    if (!items) return done(items.error());
    std::vector<Revision> found;
    for (const auto& item : *items) found.push_back(item.value ? item.changed_at : 0);
    done(std::move(found));
  });
}

}  // namespace shardkeep

// The key is never deleted: were it to vanish, a late copy of the write that created it could bring
// a spent token back.
#include "catalog/stop_token.h"

#include <fmt/format.h>

namespace shardkeep {
namespace {

std::string key_of(NodeId node) { return fmt::format("stops/{:016x}", raw(node)); }
std::string left(StopToken token) { return fmt::format("left {:016x}", raw(token)); }
std::string spent(StopToken token) { return fmt::format("spent {:016x}", raw(token)); }

}  // namespace

Pending leave_stop_token(Catalog& catalog, NodeId node, StopToken token, Callback<Ok> done) {
  auto edit = [token](const Catalog::Item& item) -> std::optional<Catalog::Change> {
    if (item.value == left(token) || item.value == spent(token)) return std::nullopt;
    return Catalog::Change{left(token)};
  };
  return catalog.update(key_of(node), edit, Urgency::kForeground, [done](const auto& outcome) {
    done(outcome ? Status(Ok{}) : outcome.error());
  });
}

Pending spend_stop_token(Catalog& catalog, NodeId node, StopToken token, Callback<bool> done) {
  auto edit = [token](const Catalog::Item& item) -> std::optional<Catalog::Change> {
    if (item.value != left(token)) return std::nullopt;
    return Catalog::Change{spent(token)};
  };
  return catalog.update(key_of(node), edit, Urgency::kForeground, [done](const auto& outcome) {
    done(outcome ? Result<bool>(outcome->applied) : outcome.error());
  });
}

Pending find_stop_tokens(Catalog& catalog, const std::vector<NodeId>& nodes,
                         Callback<std::vector<bool>> done) {
  std::vector<std::string> keys;
  keys.reserve(nodes.size());
  for (const NodeId node : nodes) keys.push_back(key_of(node));
  return catalog.get(std::move(keys), Consistency::kAnyCopy, [done](const auto& items) {
    if (!items) return done(items.error());
    std::vector<bool> found;
    for (const auto& item : *items) found.push_back(item.value.value_or("").starts_with("left"));
    done(std::move(found));
  });
}

}  // namespace shardkeep

#include "core/catalog/roster.h"

#include <algorithm>

namespace shardkeep {
namespace {

constexpr const char* kRosterKey = "roster";

}  // namespace

void keep_the_roster(KvTxn& txn) {
  const auto is_of_a_member = [](const KvWrite& w) { return w.key.starts_with(kMemberKeyPrefix); };
  if (std::ranges::any_of(txn.writes, is_of_a_member)) txn.writes.push_back({kRosterKey, ""});
}

bool ask_the_roster(KvTxn& txn) {
  std::optional<Revision> below;
  std::erase_if(txn.conditions, [&](const KvCondition& condition) {
    if (condition.is != KvCondition::Is::kBelow || !condition.key.starts_with(kMemberKeyPrefix))
      return false;
    below = std::min(below.value_or(condition.revision), condition.revision);
    return true;
  });
  if (below) txn.conditions.push_back({kRosterKey, KvCondition::Is::kBelow, *below});
  return below.has_value();
}

}  // namespace shardkeep

#include "sim/etcd/key_space.h"

#include <algorithm>

namespace shardkeep::sim {

KvReply KeySpace::commit(const KvTxn& txn) {
  const Revision before = revision_;
  if (!txn.parts.empty()) {
    const std::vector<bool> outcomes = test_parts(txn);
    KvReply reply = commit(effect_of(txn));
    reply.succeeded = std::count(outcomes.begin(), outcomes.end(), true) > 0;
    reply.parts_succeeded = outcomes;
    return reply;
  }
  const bool succeeded = conditions_hold(txn.conditions, before);
  if (succeeded) {
    for (const KvWrite& write : txn.writes) {
      if (!write.value && revision_of(write.key, before) == 0) continue;
      revision_ = before + 1;
      keys_[write.key].push_back({revision_, write.value});
    }
  }
  KvReply reply = read_at(txn, revision_);
  reply.succeeded = succeeded;
  return reply;
}

std::vector<bool> KeySpace::test_parts(const KvTxn& txn) const {
  std::vector<bool> outcomes;
  std::span left(txn.conditions);
  for (const KvTxn::Part part : txn.parts) {
    outcomes.push_back(conditions_hold(left.first(part.conditions), revision_));
    left = left.subspan(part.conditions);
  }
  return outcomes;
}

KvTxn KeySpace::effect_of(const KvTxn& txn) const {
  if (txn.parts.empty()) return txn;
  KvTxn effect{.reads = txn.reads};
  const std::vector<bool> outcomes = test_parts(txn);
  auto write = txn.writes.begin();
  for (size_t part = 0; part < outcomes.size(); ++part) {
    for (size_t left = txn.parts[part].writes; left > 0; --left, ++write) {
      if (outcomes[part]) effect.writes.push_back(*write);
    }
  }
  return effect;
}

KvReply KeySpace::read_at(const KvTxn& txn, Revision revision) const {
  KvReply reply{.revision = revision, .succeeded = conditions_hold(txn.conditions, revision)};
  for (const KvRange& read : txn.reads) reply.pages.push_back(range(read, revision));
  return reply;
}

KvPage KeySpace::range(const KvRange& range, Revision revision) const {
  const std::string end = range.end.empty() ? range.key + '\0' : range.end;
  KvPage page;
  for (auto at = keys_.lower_bound(range.key); at != keys_.end() && at->first < end; ++at) {
    const Version* version = version_at(at->second, revision);
    if (version == nullptr) continue;
    ++page.count;
    if (range.limit != 0 && page.count > range.limit) continue;
    page.entries.push_back({at->first, range.keys_only ? "" : *version->value, version->revision});
  }
  return page;
}

void KeySpace::rewind(Revision revision) {
  revision_ = revision;
  for (auto& [key, history] : keys_) {
    std::erase_if(history, [&](const Version& version) { return version.revision > revision; });
  }
}

const KeySpace::Version* KeySpace::version_at(const History& history, Revision revision) {
  const auto later = std::ranges::upper_bound(history, revision, {}, &Version::revision);
  return later == history.begin() || !std::prev(later)->value ? nullptr : &*std::prev(later);
}

Revision KeySpace::revision_of(const std::string& key, Revision revision) const {
  const auto found = keys_.find(key);
  const Version* version = found == keys_.end() ? nullptr : version_at(found->second, revision);
  return version == nullptr ? 0 : version->revision;
}

bool KeySpace::conditions_hold(std::span<const KvCondition> conditions, Revision revision) const {
  return std::ranges::all_of(conditions, [&](const KvCondition& condition) {
    using Is = KvCondition::Is;
    const Revision actual = revision_of(condition.key, revision);
    if (condition.is == Is::kAt) return actual == condition.revision;
    if (condition.is == Is::kBelow) return actual < condition.revision;
    if (actual == 0) return false;
    const std::string& value = *version_at(keys_.at(condition.key), revision)->value;
    return condition.is == Is::kValueAbove ? value > condition.value : value < condition.value;
  });
}

}  // namespace shardkeep::sim

#include "core/holder/label_index.h"

#include <algorithm>

#include "base/hash.h"
#include "core/holder/tuning.h"
#include "wire/extent.h"

namespace shardkeep {
namespace {

std::string label_in(const HoldingState& state) {
  return state.has_label() ? state.parse_vote().mark().ownership().label() : "";
}

}  // namespace

LabelIndex::LabelIndex(Clock& clock, const Storage& store, ManifestCache& cache)
    : clock_(clock),
      store_(store),
      cache_(cache),
      watch_(cache.on_change([this](const std::string& session) { note_first_label(session); })) {
  for (auto key = store.holding_from({}); key; key = store.holding_after(*key)) {
    const HoldingState& state = store.find(*key)->state;
    if (state.has_label()) entries_.emplace(hash_of(label_in(state)), *key);
  }
}

void LabelIndex::note(HoldingKey key, const std::string& label) {
  if (label.empty()) return;
  auto next = entries_.upper_bound(checked_up_to_);
  for (int left = kLabelsCheckedPerNote; left > 0 && next != entries_.end(); --left) {
    checked_up_to_ = *next;
    next = holds(*next) ? std::next(next) : entries_.erase(next);
  }
  if (next == entries_.end()) checked_up_to_ = {};
  entries_.emplace(hash_of(label), key);
}

void LabelIndex::note_first_label(const std::string& session) {
  const auto held = store_.sessions().find(session);
  const ManifestRead* read = held == store_.sessions().end() ? nullptr : cache_.find(session);
  if (!read || !read->manifest) return;
  const wire::Extent& open = open_extent(*read->manifest);
  for (const HoldingKey key : held->second) {
    if (raw(key.extent) == open.id() && !store_.find(key)->state.has_mark()) {
      note(key, open.mark().ownership().label());
    }
  }
}

bool LabelIndex::holds(const Entry& entry) const {
  const HoldingView* holding = store_.find(entry.second);
  return holding &&
         (!holding->state.has_mark() || hash_of(label_in(holding->state)) == entry.first);
}

// Whether the slot's extent is sealed. The nodes of a later one then answer for the session.
bool LabelIndex::is_past(const HoldingState& state) const {
  const ManifestRead* read = cache_.find(state.session());
  return read && read->manifest && read->manifest->id() == state.session_id() &&
         state.position() < open_extent(*read->manifest).position();
}

// Whether it has a slot without a mark, of an extent that etcd may have opened unknown to this
// node. A session that has only just been created may be missed.
bool LabelIndex::may_have_any_label(const std::string& session) const {
  const auto held = store_.sessions().find(session);
  if (held == store_.sessions().end()) return false;
  return std::ranges::any_of(held->second, [&](HoldingKey key) {
    const HoldingView& holding = *store_.find(key);
    const HoldingState& state = holding.state;
    if (state.has_mark() || state.incarnation() == 0) return false;
    if (state.position() == 0 && holding.created_at > clock_.now() - kNewSessionMayBeMissedFor) {
      return false;
    }
    const ManifestRead* read = cache_.find(session);
    return !read || !read->manifest || read->manifest->id() != state.session_id() ||
           state.position() > open_extent(*read->manifest).position();
  });
}

std::optional<std::set<std::string>> LabelIndex::search(const wire::FindOwned& asked) const {
  std::set<std::string> found;
  size_t unread = 0;
  const std::set<std::string>& unsettled = cache_.unsettled();
  for (auto at = unsettled.lower_bound(std::max(asked.prefix(), asked.after() + '\0'));
       at != unsettled.end() && at->starts_with(asked.prefix()); ++at) {
    if (!may_have_any_label(*at)) continue;
    if (!cache_.has_read(*at) && ++unread > kMostUnreadSessionsNamed) return std::nullopt;
    found.insert(*at);
  }
  for (const std::string& label : asked.labels()) {
    const uint64_t hash = hash_of(label);
    for (auto at = entries_.lower_bound({hash, {}}); at != entries_.end() && at->first == hash;
         ++at) {
      const HoldingView* holding = store_.find(at->second);
      if (!holding) continue;
      const std::string& session = holding->state.session();
      if (session.starts_with(asked.prefix()) && session > asked.after() && holds(*at) &&
          (holding->state.is_open() || !is_past(holding->state))) {
        found.insert(session);
      }
    }
  }
  return found;
}

}  // namespace shardkeep

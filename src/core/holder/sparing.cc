#include "core/holder/sparing.h"

#include <algorithm>

#include "core/catalog/epoch_record.h"

namespace shardkeep {

// If there is no room just now, the anchor is stored with its next periodic save.
void set_sparing(Storage& store, bool spares) {
  wire::CatalogAnchor anchor = store.anchor();
  if (anchor.spares() == spares) return;
  anchor.set_spares(spares);
  store.set_anchor(anchor);
}

std::set<uint64_t> spared_ids(const Storage& store, const std::string& session) {
  if (!store.anchor().spares()) return {};
  const auto held = store.sessions().find(session);
  if (held == store.sessions().end()) return {};
  const uint64_t epoch = store.anchor().epoch();
  std::set<uint64_t> ids;
  std::set<uint64_t> of_this_epoch;
  for (const HoldingKey key : held->second) {
    const wire::StoredHolding state = store.find(key)->state.parse();
    ids.insert(state.session_id());
    if (state.epoch() == epoch || state.vote().recoveries() >= least_recoveries_in(epoch))
      of_this_epoch.insert(state.session_id());
  }
  std::erase_if(ids, [&](uint64_t id) { return of_this_epoch.contains(id); });
  return ids;
}

bool has_remains_of_vanished(const Storage& store, const wire::Manifest& manifest) {
  if (!has_vanished(manifest)) return false;
  const auto held = store.sessions().find(manifest.name());
  return held != store.sessions().end() && std::ranges::any_of(held->second, [&](HoldingKey key) {
           const HoldingView& holding = *store.find(key);
           return holding.state.session_id() == manifest.id() && holding.last_record();
         });
}

}  // namespace shardkeep

#include "core/epoch/holdings.h"

#include "core/epoch/tuning.h"
#include "core/holder/sparing.h"

namespace shardkeep::epoch {
namespace {

wire::Holdings::Entry entry_of(HoldingKey key, const HoldingView& holding) {
  wire::Holdings::Entry entry;
  entry.set_extent(raw(key.extent));
  entry.set_slot(key.slot);
  entry.set_records(holding.usage().records);
  *entry.mutable_state() = holding.state.parse();
  if (entry.state().vote().has_lineage())
    *entry.mutable_state()->mutable_lineage() = entry.state().vote().lineage();
  if (!entry.state().vote().mark().has_successor()) return entry;
  wire::Mark& mark = *entry.mutable_state()->mutable_vote()->mutable_mark();
  mark.mutable_successor()->clear_contacts();
  if (holding.lacks_its_successor()) mark.clear_successor();
  return entry;
}

wire::Holdings list_spared(const Storage& store, const std::string& from) {
  wire::Holdings page;
  const auto& sessions = store.sessions();
  auto at = store.anchor().spares() ? sessions.lower_bound(from) : sessions.end();
  for (size_t examined = 0; at != sessions.end() && examined < kHoldingsExaminedPerPage; ++at) {
    const auto& [session, keys] = *at;
    examined += keys.size();
    for (const uint64_t id : spared_ids(store, session)) {
      wire::StoredHolding& state = *page.add_entries()->mutable_state();
      state.set_session(session);
      state.set_session_id(id);
    }
  }
  if (at != sessions.end()) page.mutable_next()->set_session(at->first);
  return page;
}

}  // namespace

wire::Holdings list_holdings(const Storage& store, const wire::ListHoldings& from) {
  if (from.scope() != wire::ListHoldings::ALL) return list_spared(store, from.session());
  wire::Holdings page;
  size_t bytes = 0;
  const auto& sessions = store.sessions();
  for (auto at = sessions.lower_bound(from.session()); at != sessions.end(); ++at) {
    const auto& [session, keys] = *at;
    const HoldingKey first =
        session == from.session() ? HoldingKey{ExtentId{from.extent()}, from.slot()} : HoldingKey{};
    for (auto key = keys.lower_bound(first); key != keys.end(); ++key) {
      if (bytes >= kHoldingsPageBytes) {
        page.mutable_next()->set_session(session);
        page.mutable_next()->set_extent(raw(key->extent));
        page.mutable_next()->set_slot(key->slot);
        return page;
      }
      bytes += (*page.add_entries() = entry_of(*key, *store.find(*key))).ByteSizeLong();
    }
  }
  return page;
}

}  // namespace shardkeep::epoch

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

// Only the manifest had the code of a first extent. But a fragment is a `k`th of its block, rounded
// up. It goes by the first fragment that tells, or else by the last record.
uint32_t highest_k_in(Storage& store, HoldingKey key) {
  const auto told_by = [&](const std::optional<RecordInfo>& record) -> uint32_t {
    if (!record || !record->has_fragment || record->fragment_bytes < 2) return 0;
    const auto header = store.header(key, record->id);
    return header ? (header->block().size() - 1) / (record->fragment_bytes - 1) : 0;
  };
  const HoldingView& holding = *store.find(key);
  std::optional<RecordInfo> record = holding.record_from({});
  for (size_t i = 0; record && i < kRecordsExaminedForTheCode; ++i) {
    if (const uint32_t k = told_by(record)) return k;
    record = holding.record_after(record->id);
  }
  const std::optional<RecordId> last = holding.last_record();
  return last ? told_by(holding.record_from(*last)) : 0;
}

wire::Holdings::Entry spared_entry(Storage& store, const std::string& session, uint64_t id) {
  wire::Holdings::Entry entry;
  entry.mutable_state()->set_session(session);
  entry.mutable_state()->set_session_id(id);
  for (const HoldingKey key : store.sessions().at(session)) {
    const HoldingState& state = store.find(key)->state;
    if (state.session_id() == id && state.position() == 0 && entry.highest_k() == 0)
      entry.set_highest_k(highest_k_in(store, key));
  }
  return entry;
}

}  // namespace

wire::Holdings list_spared(Storage& store, const std::string& from) {
  wire::Holdings page;
  const auto& sessions = store.sessions();
  auto at = store.anchor().spares() ? sessions.lower_bound(from) : sessions.end();
  for (size_t examined = 0; at != sessions.end() && examined < kHoldingsExaminedPerPage; ++at) {
    const auto& [session, keys] = *at;
    examined += keys.size();
    for (const uint64_t id : spared_ids(store, session))
      *page.add_entries() = spared_entry(store, session, id);
  }
  if (at != sessions.end()) page.mutable_next()->set_session(at->first);
  return page;
}

wire::Holdings list_holdings(const Storage& store, const wire::ListHoldings& from) {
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

#include "repair/tidy.h"

#include "mark/mark.h"
#include "repair/trim.h"

namespace shardkeep::repair {
namespace {

// In order. Only a complete table can tell.
std::vector<RecordId> superseded_in(const Findings& findings, const ExtentState& state) {
  std::vector<RecordId> superseded;
  if (findings.log.last_gap()) return superseded;
  for (const wire::RecordHeader* header : state.logged) {
    if (header->has_block() && !is_live(findings.log, state.extent, *header)) {
      superseded.push_back(id_of(*header));
    }
  }
  return superseded;
}

void plan_release(const ExtentState& state, int slot, const Stock& stock,
                  const std::vector<RecordId>& superseded, Agenda& agenda) {
  Errand errand{stock.node};
  wire::Release& release = *errand.request.mutable_release();
  for (const auto& [id, has_fragment] : stock.records) {
    if (excludes_for_good(state.mark, id)) {
      *release.add_abandoned() = record_ref(id);
    } else if (!includes(state.mark, id)) {
      agenda.has_strays = true;
    } else if (has_fragment && std::ranges::binary_search(superseded, id)) {
      *release.add_superseded() = record_ref(id);
    }
  }
  if (release.abandoned().empty() && release.superseded().empty()) return;
  release.mutable_slot()->set_extent(raw(state.id));
  release.mutable_slot()->set_slot(slot);
  agenda.releases.push_back(std::move(errand));
}

}  // namespace

void plan_releases(const Findings& findings, const ExtentState& state, SlotMask staying,
                   Agenda& agenda) {
  const std::vector<RecordId> superseded = superseded_in(findings, state);
  SlotMask settled;
  for (int slot = 0; slot < state.width(); ++slot) {
    const auto& [holder, incoming] = state.stock.slots[slot];
    plan_release(state, slot, holder, superseded, agenda);
    if (incoming) plan_release(state, slot, *incoming, superseded, agenda);
    settled[slot] = !incoming;
  }
  if (findings.log.last_gap()) return;
  for (const LiveRecord& record : state.live) {
    const SlotMask slots = surplus_of(record.held, record.wanted, staying) & settled;
    if (slots.any())
      agenda.surpluses.push_back({state.id, record.id, record.wanted, slots, staying});
  }
}

}  // namespace shardkeep::repair

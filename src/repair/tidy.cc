#include "repair/tidy.h"

#include "mark/mark.h"
#include "repair/trim.h"

namespace shardkeep::repair {
namespace {

void plan_release(const Findings& findings, const ExtentState& state, int slot, const Stock& stock,
                  Agenda& agenda) {
  const bool table_is_complete = !findings.log.last_gap();
  Errand errand{stock.node};
  wire::Release& release = *errand.request.mutable_release();
  for (const auto& [id, has_fragment] : stock.records) {
    if (excludes_for_good(state.mark, id)) {
      *release.add_abandoned() = record_ref(id);
    } else if (!includes(state.mark, id)) {
      agenda.has_strays = true;
    } else if (has_fragment && table_is_complete) {
      const wire::RecordHeader& header = state.stock.headers.at(id);
      if (header.has_block() && !is_live(findings.log, state.extent, header)) {
        *release.add_superseded() = record_ref(id);
      }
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
  SlotMask settled;
  for (int slot = 0; slot < state.width(); ++slot) {
    const auto& [holder, incoming] = state.stock.slots[slot];
    plan_release(findings, state, slot, holder, agenda);
    if (incoming) plan_release(findings, state, slot, *incoming, agenda);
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

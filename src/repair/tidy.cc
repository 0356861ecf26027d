#include "repair/tidy.h"

#include "mark/mark.h"

namespace shardkeep::repair {
namespace {

void add_dead(const Findings& findings, const ExtentState& state, const Stock& stock,
              wire::Release& release, Agenda& agenda) {
  const bool table_is_complete = !findings.log.last_gap();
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
}

void plan_release(const Findings& findings, const ExtentState& state, int slot, const Stock& stock,
                  const std::vector<SlotMask>& surplus, Agenda& agenda) {
  Errand errand{stock.node};
  wire::Release& release = *errand.request.mutable_release();
  add_dead(findings, state, stock, release, agenda);
  for (size_t i = 0; i < surplus.size(); ++i) {
    const RecordId id = state.live[i].id;
    if (surplus[i][slot] && stock.has_fragment(id)) *release.add_surplus() = record_ref(id);
  }
  if (release.ByteSizeLong() == 0) return;
  release.mutable_slot()->set_extent(raw(state.id));
  release.mutable_slot()->set_slot(slot);
  release.set_stamp(findings.census.stamp);
  agenda.releases.push_back(std::move(errand));
}

}  // namespace

SlotMask surplus_of(const LiveRecord& record, SlotMask staying) {
  SlotMask surplus;
  int lower = 0;
  for (int slot = 0; slot < kMaxSlots; ++slot) {
    if (!record.held[slot]) continue;
    surplus[slot] = lower >= record.wanted;
    if (staying[slot]) ++lower;
  }
  return surplus;
}

void plan_releases(const Findings& findings, const ExtentState& state, SlotMask staying,
                   Agenda& agenda) {
  std::vector<SlotMask> surplus;
  // A record whose header is missing may have made a block critical again.
  if (!findings.log.last_gap()) {
    for (const LiveRecord& record : state.live) surplus.push_back(surplus_of(record, staying));
  }
  for (int slot = 0; slot < state.width(); ++slot) {
    const auto& [holder, incoming] = state.stock.slots[slot];
    plan_release(findings, state, slot, holder, surplus, agenda);
    if (incoming) plan_release(findings, state, slot, *incoming, surplus, agenda);
  }
}

}  // namespace shardkeep::repair

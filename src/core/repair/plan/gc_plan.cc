#include "core/repair/plan/gc_plan.h"

#include "base/check.h"
#include "core/catalog/fleet_pace.h"
#include "core/paxos/mark.h"
#include "core/repair/tuning.h"

namespace shardkeep::repair {
namespace {

struct Garbage {
  std::vector<ListedRecord> abandoned;
  std::vector<ListedRecord> superseded;
};

void release(RepairContext& ctx, const ExtentState& state, const NodeInventory& contents,
             const Garbage& garbage, uint32_t recoveries) {
  wire::Request request;
  wire::Release& release = *request.mutable_release();
  release.set_recoveries(recoveries);
  const Copies all{.going = SlotMask().set()};
  for (const ListedRecord& record : garbage.abandoned) {
    check(still_needed(state.header_need(record), all).none(), "no reader needs a freed header");
    if (contents.has_header(record)) *release.add_abandoned() = record_ref(record.id);
  }
  for (const ListedRecord& record : garbage.superseded) {
    check(still_needed(state.fragment_need(record), all).none(), "no reader needs a freed version");
    if (contents.has_fragment(record)) *release.add_superseded() = record_ref(record.id);
  }
  if (release.abandoned().empty() && release.superseded().empty()) return;
  // A recovery may have sealed the extent without its highest mark.
  release.set_overrules_below(state.mark.closed() ? UINT64_MAX : state.mark.ballot());
  release.mutable_slot()->set_extent(raw(state.id));
  release.mutable_slot()->set_slot(contents.slot);
  ctx.peer(contents.node).tell(request);
  ctx.runtime.counters.add("repair.releases");
}

// A rack that has just come back may fail again, and what has been rebuilt in its place would then
// be rebuilt at every flap. So its fragments make no others surplus yet.
SlotMask steady_slots(const Planning& planning, const LiveRecord& record) {
  const auto& [ctx, scan, state, plan, task_list] = planning;
  SlotMask steady = state.staying;
  for (int slot = 0; slot < record.wanted; ++slot) {
    const std::optional<Time> ends =
        ctx.health.unsteady_until(state.contents.slots[slot].holder.node);
    if (!ends || !record.held[slot]) continue;
    steady.reset(slot);
    plan.tidy_by(*ends + place_within(kPenaltyHalfLife, scan.manifest.id()));
  }
  return steady;
}

void note_surplus(const Planning& planning, const LiveRecord& record) {
  const ExtentState& state = planning.state;
  if (surplus_of(record.held, record.wanted, state.staying).none()) return;
  const SlotMask staying = steady_slots(planning, record);
  SlotMask slots = surplus_of(record.held, record.wanted, staying);
  for (int slot = 0; slot < state.width() && slots.any(); ++slot) {
    if (state.contents.slots[slot].incoming) slots.reset(slot);
  }
  if (slots.any()) {
    planning.task_list.surpluses.push_back({state.id, record.id, record.wanted, slots, staying});
  }
}

}  // namespace

void plan_gc(const Planning& planning, const Step& step) {
  const auto& [ctx, scan, state, plan, task_list] = planning;
  Garbage garbage;
  for (size_t index = step.begin; index < step.end; ++index) {
    const ListedRecord record = state.contents.at(index);
    if (state.contents.runs.excludes_for_good(state.mark, record.id)) {
      garbage.abandoned.push_back(record);
    } else if (!state.includes(record.id)) {
      if (scan.knows_the_end && record.id.number >= length_of(state.mark) && record.headers().any())
        plan.orphans_end = std::max(plan.orphans_end, record.id.number + 1);
    } else if (state.blocks.has_gap()) {
      continue;  // Only a table without gaps shows what is superseded.
    } else if (const auto live = state.if_live(record)) {
      note_surplus(planning, *live);
    } else if (record.header->has_block() && record.fragments().any()) {
      garbage.superseded.push_back(record);
    }
  }
  if (!scan.knows_the_end || (garbage.abandoned.empty() && garbage.superseded.empty())) return;
  const uint32_t recoveries = scan.manifest.recoveries();
  for (const auto& [holder, incoming] : state.contents.slots) {
    release(ctx, state, holder, garbage, recoveries);
    if (incoming) release(ctx, state, *incoming, garbage, recoveries);
  }
}

}  // namespace shardkeep::repair

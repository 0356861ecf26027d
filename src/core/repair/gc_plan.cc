#include "core/repair/gc_plan.h"

#include "core/paxos/mark.h"
#include "core/repair/trim.h"

namespace shardkeep::repair {
namespace {

struct Garbage {
  std::vector<ListedRecord> abandoned;
  std::vector<ListedRecord> superseded;
};

void release(Workshop& shop, const ExtentState& state, const Stock& stock, const Garbage& garbage) {
  wire::Request request;
  wire::Release& release = *request.mutable_release();
  for (const ListedRecord& record : garbage.abandoned) {
    if (stock.has_header(record)) *release.add_abandoned() = record_ref(record.id);
  }
  for (const ListedRecord& record : garbage.superseded) {
    if (stock.has_fragment(record)) *release.add_superseded() = record_ref(record.id);
  }
  if (release.abandoned().empty() && release.superseded().empty()) return;
  release.mutable_slot()->set_extent(raw(state.id));
  release.mutable_slot()->set_slot(stock.slot);
  shop.peer(stock.node).tell(request);
  shop.runtime.counters.add("repair.releases");
}

void note_surplus(const ExtentState& state, const LiveRecord& record, Orders& orders) {
  SlotMask slots = surplus_of(record.held, record.wanted, state.staying);
  for (int slot = 0; slot < state.width() && slots.any(); ++slot) {
    if (state.stock.slots[slot].incoming) slots.reset(slot);
  }
  if (slots.any()) {
    orders.surpluses.push_back({state.id, record.id, record.wanted, slots, state.staying});
  }
}

}  // namespace

void tidy(Workshop& shop, const Findings& findings, const ExtentState& state, const Step& step,
          Agenda& agenda, Orders& orders) {
  Garbage garbage;
  for (size_t index = step.begin; index < step.end; ++index) {
    const ListedRecord record = state.stock.at(index);
    if (state.stock.runs.excludes_for_good(state.mark, record.id)) {
      garbage.abandoned.push_back(record);
    } else if (!state.includes(record.id)) {
      agenda.has_strays |= record.id.number >= length_of(state.mark) && record.headers().any();
    } else if (state.blocks.has_gap()) {
      continue;  // Only a complete table can tell what is superseded.
    } else if (const auto live = state.if_live(record)) {
      note_surplus(state, *live, orders);
    } else if (record.header->has_block() && record.fragments().any()) {
      garbage.superseded.push_back(record);
    }
  }
  if (!findings.may_free || (garbage.abandoned.empty() && garbage.superseded.empty())) return;
  for (const auto& [holder, incoming] : state.stock.slots) {
    release(shop, state, holder, garbage);
    if (incoming) release(shop, state, *incoming, garbage);
  }
}

}  // namespace shardkeep::repair

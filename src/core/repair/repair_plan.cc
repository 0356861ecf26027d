#include "core/repair/repair_plan.h"

#include <algorithm>

#include "coding/reed_solomon.h"
#include "core/paxos/mark.h"
#include "core/repair/gc_plan.h"
#include "core/repair/slot_assignment.h"
#include "core/repair/trim.h"

namespace shardkeep::repair {
namespace {

constexpr const char* kNoSlots =
    "too few of an extent's slots are on nodes that are up and have room: add racks or memory, or "
    "bring nodes back";

// Finds what the keepers of one extent lack, for the records of one step.
class Stocking {
 public:
  Stocking(Workshop& shop, const Findings& findings, const Cast& cast, Agenda& agenda,
           Orders& orders)
      : shop_(shop),
        findings_(findings),
        state_(cast.state),
        cast_(cast),
        agenda_(agenda),
        orders_(orders) {}

  void plan(const Step& step) {
    for (size_t index = step.begin; index < step.end; ++index) {
      const ListedRecord record = state_.stock.at(index);
      weigh(record);
      if (!state_.includes(record.id)) continue;
      logged_.emplace_back(index, record);
      if (const auto live = state_.if_live(record)) plan_block(*live, index);
    }
    for (const Stock* keeper : cast_.keepers) {
      if (keeper) plan_headers(*keeper, step.begin == 0);
    }
    for (int slot = 0; slot < state_.width(); ++slot) {
      if (loads_[slot].records == 0) continue;
      agenda_.loads[state_.stock.slots[slot].holder.node] += loads_[slot];
    }
  }

 private:
  void weigh(const ListedRecord& record) {
    for (int slot = 0; slot < state_.width(); ++slot) {
      if (!record.holders.fragment[slot]) continue;
      loads_[slot] += {.records = 1, .bytes = size_of(record), .in_open_extent = state_.is_open};
    }
  }

  void plan_block(const LiveRecord& record, size_t index) {
    const int missing = record.missing();
    // Without a surplus, which this very visit may free.
    const int margin = std::min(record.margin, record.wanted - state_.k());
    findings_.blocks.count(record.header->block().index(), margin, margin >= 0 && missing > 0);
    plan_copies(record, index);
    if (record.margin < 0 || missing <= 0) return;
    agenda_.bytes_left += missing * size_of(record);
    plan_rebuild(record, index, missing - static_cast<int>((cast_.awaited & ~record.held).count()));
  }

  // A slot that changes hands gets every header, superseded or not (R9). The others get those that
  // have grown scarce.
  void plan_headers(const Stock& keeper, bool is_first_step) {
    const wire::Code& code = state_.extent.code();
    const size_t enough = std::max(code.k() + code.bulk_parity(), code.tolerance() + 1);
    const bool changes_hands = state_.stock.slots[keeper.slot].incoming || !keeper.is_listed();
    AdoptOrder order{&cast_, keeper.slot};
    for (const auto& [index, record] : logged_) {
      if (keeper.has_header(record)) continue;
      if (changes_hands || record.headers().count() + cast_.awaited.count() < enough) {
        order.records.push_back(index);
      }
    }
    if (!order.records.empty() || (is_first_step && !keeper.is_listed())) {
      orders_.adoptions.push_back(std::move(order));
    }
  }

  // What a holder that is up hands over needs no decoding. That goes for lost blocks too.
  void plan_copies(const LiveRecord& record, size_t index) {
    for (int slot = 0; slot < state_.width(); ++slot) {
      const Stock* keeper = cast_.keepers[slot];
      if (!keeper || !record.held[slot] || keeper->has_fragment(record)) continue;
      if (surplus_of(record.held, record.wanted, state_.staying)[slot]) continue;
      agenda_.bytes_left += size_of(record);
      add_restore(index, slot, wire::MAINTENANCE);
    }
  }

  void plan_rebuild(const LiveRecord& record, size_t index, int count) {
    RestoreOrder* order = nullptr;
    for (const int slot : slots_to_fill()) {
      if (count <= 0) return;
      if (record.held[slot]) continue;
      --count;
      loads_[slot] += {.records = 1,
                       .missing_bytes = size_of(record),
                       .largest_missing = size_of(record),
                       .in_open_extent = state_.is_open};
      if (order) {
        order->others.set(slot);
      } else {
        order = &add_restore(index, slot, priority_of(record));
      }
    }
    if (count > 0 && agenda_.obstacle.empty()) agenda_.obstacle = kNoSlots;
  }

  // Low slots first: reads from them need no decoding, and trimming keeps them.
  const std::vector<int>& slots_to_fill() {
    if (slots_to_fill_) return *slots_to_fill_;
    std::vector<int>& slots = slots_to_fill_.emplace();
    for (const Stock* keeper : cast_.keepers) {
      if (keeper && !shop_.health.is_shunned(keeper->node)) slots.push_back(keeper->slot);
    }
    std::ranges::stable_sort(
        slots, {}, [&](int slot) { return shop_.health.fitness(cast_.keepers[slot]->node); });
    return slots;
  }

  wire::Priority priority_of(const LiveRecord& record) const {
    if (record.margin == 0) return wire::REPAIR_NO_MARGIN;
    if (!record.critical) return wire::REPAIR_BULK;
    const wire::Extent& open = open_extent(findings_.manifest);
    const bool resumed = open.after_resume() || open.mark().owner() != findings_.mark.owner();
    return resumed ? wire::REPAIR_RESUMED : wire::REPAIR_CRITICAL;
  }

  RestoreOrder& add_restore(size_t index, int slot, wire::Priority priority) {
    return orders_.restores[shop_.settings().unpaced() ? wire::REPAIR_BULK : priority].emplace_back(
        RestoreOrder{&cast_, slot, static_cast<uint32_t>(index)});
  }

  uint64_t size_of(const ListedRecord& record) const {
    return fragment_size(record.header->block().size(), state_.k());
  }

  Workshop& shop_;
  const Findings& findings_;
  const ExtentState& state_;
  const Cast& cast_;
  Agenda& agenda_;
  Orders& orders_;
  std::vector<std::pair<uint32_t, ListedRecord>> logged_;  // With their indexes.
  std::optional<std::vector<int>> slots_to_fill_;
  std::array<Load, kMaxSlots> loads_;  // By slot.
};

}  // namespace

Load& Load::operator+=(const Load& other) {
  records += other.records;
  bytes += other.bytes;
  missing_bytes += other.missing_bytes;
  largest_missing = std::max(largest_missing, other.largest_missing);
  in_open_extent |= other.in_open_extent;
  return *this;
}

Pending plan_batch(Workshop& shop, const Findings& findings, Agenda& agenda, Orders& orders,
                   std::function<void()> done) {
  std::vector<size_t> sizes;
  for (const ExtentState& state : findings.extents) sizes.push_back(state.stock.size());
  const auto work = [&, findings](const Step& step) {
    const ExtentState& state = findings.extents[step.list];
    if (step.begin == 0) orders.casts.push_back(cast_slots(shop, findings, state, agenda));
    tidy(shop, findings, state, step, agenda, orders);
    Stocking(shop, findings, orders.casts.back(), agenda, orders).plan(step);
    agenda.has_work |= agenda.roll || !agenda.changes.empty() || orders.has_errands();
  };
  return in_steps(shop.runtime.clock, std::move(sizes), work, std::move(done));
}

}  // namespace shardkeep::repair

#include "core/repair/plan/repair_plan.h"

#include <algorithm>

#include "coding/reed_solomon.h"
#include "core/paxos/mark.h"
#include "core/repair/plan/gc_plan.h"
#include "core/repair/plan/slot_assignment.h"
#include "core/stripe/scatter.h"

namespace shardkeep::repair {
namespace {

constexpr const char* kNoSlots =
    "too few of an extent's slots are on nodes that are up and have room: add racks or memory, or "
    "bring nodes back";

// Finds what the targets of one extent lack, for the records of one step.
class RebuildPlanner : Planning {
 public:
  explicit RebuildPlanner(const Planning& planning) : Planning(planning) {
    const auto found = plan.shortages.find(state.id);
    if (found != plan.shortages.end()) shortage_ = &found->second;
  }

  void run(const Step& step) {
    for (size_t index = step.begin; index < step.end; ++index) {
      const ListedRecord record = state.contents.at(index);
      weigh(record);
      const bool is_undecided = state.is_undecided(record.id);
      if (!is_undecided && !state.includes(record.id)) continue;
      logged_.emplace_back(index, record);
      if (is_undecided) {
        plan_copies(record, record.fragments(), index);
        continue;
      }
      if (state.mark.unchanged_below() < scan.blocks.size() || scan.blocks.is_forkable())
        scan.blocks.count_header(state.margin_of(record.headers(), 1));
      if (const auto live = state.if_live(record)) plan_block(*live, index);
    }
    for (const NodeInventory* target : assignment_.targets) {
      if (target) plan_headers(*target, step.begin == 0);
    }
    for (int slot = 0; slot < state.width(); ++slot) {
      if (loads_[slot].records == 0 || state.guests[slot]) continue;
      if (state.zones.is_crowded() || !state.zones.is_promised())
        loads_[slot].crowded_bytes = loads_[slot].bytes;
      plan.loads[state.contents.slots[slot].holder.node] += loads_[slot];
    }
  }

 private:
  void weigh(const ListedRecord& record) {
    for (int slot = 0; slot < state.width(); ++slot) {
      if (!record.holders.fragment[slot]) continue;
      loads_[slot] += {.records = 1, .bytes = size_of(record), .in_open_extent = state.is_open};
    }
    if (!shortage_) return;
    for (Shortage::Slot& slot : shortage_->slots) {
      if (record.fragments()[slot.index]) slot.held_bytes += size_of(record);
    }
  }

  void weigh_missing(const LiveRecord& record, int count) {
    if (!shortage_) return;
    shortage_->most_missing = std::max(shortage_->most_missing, count);
    shortage_->largest_missing = std::max(shortage_->largest_missing, size_of(record));
    for (Shortage::Slot& slot : shortage_->slots) {
      if (!record.held[slot.index]) slot.lacking_bytes += size_of(record);
    }
  }

  void plan_block(const LiveRecord& record, size_t index) {
    const int missing = record.missing();
    // Surplus fragments do not count, because this pass may free them.
    const int margin = std::min(record.margin, record.wanted - state.k());
    const bool is_current = scan.blocks.is_current(state.id, *record.header);
    const bool is_degraded = margin >= 0 && missing > 0;
    is_current ? scan.blocks.count(record.header->block().index(), margin, is_degraded)
               : scan.blocks.count_shared(state.id, record.id.number, margin, is_degraded);
    const bool is_in_window =
        is_current && scan.blocks.is_in_window(record.header->block().index());
    if (is_in_window && is_protected(record))
      scan.blocks.note_protected(record.header->block().index());
    task_list.live_bytes += record.header->block().size();
    plan_copies(record, record.held & ~surplus_of(record.held, record.wanted, state.staying),
                index);
    const SlotMask given_up = assignment_.given_up;
    const int to_add = std::min(record.wanted, state.racks() - state.racks_of(given_up)) -
                       state.racks_of(record.held & ~given_up);
    if (record.margin < 0) return plan_through_helper(record, index);
    plan.is_crowded |= state.zones.shortfall(record.held) > 0;
    // A block that has its n gets more if that is what it takes to outlast a crowded zone.
    if (to_add <= 0) return plan_spread(record, index);
    plan.bytes_left += to_add * size_of(record);
    // A spare slot seldom has a fragment, so only the others are worth waiting for. None is while
    // a truncation waits for the block's parity.
    const SlotMask usual_slots = ~(SlotMask().set() << record.wanted);
    const SlotMask awaited = is_in_window && scan.is_window_awaited
                                 ? SlotMask()
                                 : assignment_.awaited & usual_slots & ~record.held;
    const int to_rebuild = to_add - static_cast<int>(awaited.count());
    weigh_missing(record, to_rebuild);
    const int left = plan_rebuild(record, index, to_rebuild, state.guests);
    if (left <= 0) return;
    if (plan.blocked_reason.empty()) plan.blocked_reason = kNoSlots;
    if (left == to_rebuild) plan_spread(record, index);  // Only guests are left.
  }

  // A node that is under notice does not count, since its clearance may have missed the fragment.
  // But of the two nodes of a move, one stays.
  bool is_protected(const LiveRecord& record) const {
    const SlotMask leaving = (SlotMask(scan.notice.retired()) & state.moving) |
                             (SlotMask(scan.notice.vacated()) & ~state.moving);
    const SlotMask lasting = (record.holders.fragment & ~leaving) |
                             (record.incoming.fragment & ~SlotMask(scan.notice.cancelled())) |
                             (record.holders.fragment & record.incoming.fragment);
    return state.racks_of(lasting) >= critical_spread(state.extent.code()).least;
  }

  // Nobody has listed the silent nodes, so the rebuild fails if they lack their fragments too.
  void plan_through_helper(const LiveRecord& record, size_t index) {
    const SlotMask sources = record.held | assignment_.through_helper;
    if (size_of(record) > 0 && static_cast<int>(sources.count()) >= state.k())
      plan_rebuild(record, index, record.missing(), state.guests);
  }

  void plan_spread(const LiveRecord& record, size_t index) {
    SlotMask held = record.held & ~assignment_.given_up;
    if (state.crowding.none() || state.zones.shortfall(held) == 0) return;
    for (const int slot : slots_to_fill()) {
      if (state.zones.shortfall(SlotMask(held).set(slot)) < state.zones.shortfall(held))
        held.set(slot);
    }
    const auto to_add = static_cast<int>((held & ~record.held).count());
    plan.bytes_left += to_add * size_of(record);
    plan_rebuild(record, index, to_add, ~held);
  }

  bool is_new(const NodeInventory& target) const {
    return state.contents.slots[target.slot].incoming || !target.is_listed();
  }

  // A slot that changes holder gets every header, superseded or not (R9). The others get the
  // headers that have too few copies.
  void plan_headers(const NodeInventory& target, bool is_first_step) {
    SlotMask coming = assignment_.awaited;
    for (const NodeInventory* other : assignment_.targets) {
      if (other && is_new(*other)) coming.set(other->slot);
    }
    AdoptTask task{&assignment_, target.slot};
    for (const auto& [index, record] : logged_) {
      if (target.has_header(record) || !state.owed_header(record)[target.slot]) continue;
      const SlotMask copies = (record.headers() | coming) & ~assignment_.given_up;
      if (is_new(target) ||
          (state.racks_of(copies) < state.headers_wanted() && state.was_spread(record))) {
        task.records.push_back(index);
      }
    }
    if (!task.records.empty() || (is_first_step && !target.is_listed())) {
      task_list.adoptions.push_back(std::move(task));
    }
  }

  // A fragment that a live holder has is copied without decoding, even if its block is lost.
  void plan_copies(const ListedRecord& record, SlotMask slots, size_t index) {
    for (int slot = 0; slot < state.width(); ++slot) {
      const NodeInventory* target = assignment_.targets[slot];
      if (!target || !slots[slot] || target->has_fragment(record)) continue;
      plan.bytes_left += size_of(record);
      add_rebuild(index, slot, wire::MAINTENANCE);
    }
  }

  // Returns how many of the fragments have found no slot.
  int plan_rebuild(const LiveRecord& record, size_t index, int count, SlotMask left_out) {
    RebuildTask* task = nullptr;
    for (const int slot : slots_to_fill()) {
      if (count <= 0) break;
      if (record.held[slot] || left_out[slot]) continue;
      --count;
      loads_[slot] += {.records = 1,
                       .missing_bytes = size_of(record),
                       .largest_missing = size_of(record),
                       .in_open_extent = state.is_open};
      if (task) {
        task->others.set(slot);
      } else {
        task = &add_rebuild(index, slot, priority_of(record));
      }
    }
    return count;
  }

  // Low slots come first, because reads from them need no decoding, and trimming keeps them.
  const std::vector<int>& slots_to_fill() {
    if (slots_to_fill_) return *slots_to_fill_;
    std::vector<int>& slots = slots_to_fill_.emplace();
    for (const NodeInventory* target : assignment_.targets) {
      if (target && !ctx.health.is_banned(target->node)) slots.push_back(target->slot);
    }
    std::ranges::stable_sort(slots, {}, [&](int slot) {
      const NodeId node = assignment_.targets[slot]->node;
      return std::tuple(state.crowding[slot], ctx.health.is_slow(node), ctx.health.fitness(node));
    });
    return slots;
  }

  wire::Priority priority_of(const LiveRecord& record) const {
    if (record.missing() <= 0) return wire::MAINTENANCE;
    if (record.margin <= 0) return wire::REPAIR_NO_MARGIN;
    if (!record.critical) return wire::REPAIR_BULK;
    const wire::Extent& open = open_extent(scan.manifest);
    const bool resumed = open.after_resume() || open.mark().owner() != scan.mark.owner();
    return resumed ? wire::REPAIR_RESUMED : wire::REPAIR_CRITICAL;
  }

  RebuildTask& add_rebuild(size_t index, int slot, wire::Priority priority) {
    return task_list.rebuilds[ctx.settings().unpaced() ? wire::REPAIR_BULK : priority].emplace_back(
        RebuildTask{&assignment_, slot, static_cast<uint32_t>(index)});
  }

  uint64_t size_of(const ListedRecord& record) const {
    return fragment_size(record.header->block().size(), state.k());
  }

  const SlotAssignment& assignment_ = task_list.assignments.back();
  std::vector<std::pair<uint32_t, ListedRecord>> logged_;  // With their indexes.
  std::optional<std::vector<int>> slots_to_fill_;
  std::array<Load, kMaxSlots> loads_;  // By slot.
  Shortage* shortage_ = nullptr;
};

void note_forgery(const Planning& planning) {
  const ExtentState& state = planning.state;
  if (state.has_a_forged_record && !state.extent.forged() && planning.scan.may_swap)
    planning.plan.changes.push_back({.kind = SlotChange::Kind::kNoteForgery, .extent = state.id});
  if (state.has_a_thin_header && !state.extent.has_thin_headers() && planning.scan.may_swap) {
    planning.plan.changes.push_back(
        {.kind = SlotChange::Kind::kNoteThinHeaders, .extent = state.id});
  }
}

void note_remains(const Planning& planning) {
  for (const auto& [holder, incoming] : planning.state.contents.slots) {
    if (!planning.state.remains[holder.slot]) continue;
    planning.plan.nodes_with_remains.insert(holder.node);
    if (incoming) planning.plan.nodes_with_remains.insert(incoming->node);
  }
}

}  // namespace

Load& Load::operator+=(const Load& other) {
  records += other.records;
  bytes += other.bytes;
  crowded_bytes += other.crowded_bytes;
  missing_bytes += other.missing_bytes;
  largest_missing = std::max(largest_missing, other.largest_missing);
  in_open_extent |= other.in_open_extent;
  return *this;
}

Pending plan_batch(RepairContext& ctx, const ScanResult& scan, RepairPlan& plan,
                   TaskList& task_list, std::function<void()> done) {
  std::vector<size_t> sizes;
  for (const ExtentState& state : scan.extents) sizes.push_back(state.contents.size());
  const auto work = [&, scan](const Step& step) {
    const Planning planning{ctx, scan, scan.extents[step.list], plan, task_list};
    if (step.begin == 0) {
      task_list.assignments.push_back(assign_slots(planning));
      note_forgery(planning);
      note_remains(planning);
    }
    plan_gc(planning, step);
    RebuildPlanner(planning).run(step);
    plan.has_work |=
        plan.roll || !plan.changes.empty() || !plan.last_changes.empty() || task_list.has_tasks();
  };
  return in_steps(ctx.runtime.clock, std::move(sizes), work, std::move(done));
}

}  // namespace shardkeep::repair

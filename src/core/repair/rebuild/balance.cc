#include "core/repair/rebuild/balance.h"

#include <algorithm>

#include "core/paxos/mark.h"
#include "core/repair/context/questions.h"
#include "core/repair/context/steps.h"
#include "core/repair/rebuild/manifest_changes.h"
#include "core/repair/tuning.h"

namespace shardkeep::repair {
namespace {

// An upper bound on what a record's entries take in an arena, with the longest name and rounding.
constexpr uint64_t kRecordOverheadBytes = 512;

// The most that one slot of each extent takes besides its fragments. Every header moves with its
// slot, and if that were left out, a move could leave the target fuller than the source was.
uint64_t entry_bytes_of(const wire::Manifest& manifest, const Loads& loads) {
  uint64_t entries = manifest.extents_size();
  for (const wire::Extent& extent : manifest.extents()) entries += length_of(extent.mark());
  // The manifest does not have the length of the open extent.
  for (const auto& [node, load] : loads) entries = std::max<uint64_t>(entries, load.records);
  return entries * kRecordOverheadBytes;
}

class Balance : public Operation {
 public:
  Balance(RepairContext& ctx, wire::SessionView view, const Loads& loads, std::set<NodeId> full,
          Callback<bool> done)
      : ctx_(ctx),
        topology_(ctx.health.topology()),
        view_(std::move(view)),
        full_(std::move(full)),
        entry_bytes_(entry_bytes_of(view_.manifest(), loads)),
        done_(std::move(done)),
        loads_(loads) {
    if (!full_.empty()) std::erase_if(loads_, [&](auto& of) { return !full_.contains(of.first); });
    std::set<NodeId> nodes = targets_ = draw_targets();
    for (const auto& [node, load] : loads_) nodes.insert(node);
    step_ = ask_free_memory(
        ctx, nodes, [this](const FreeMemoryByNode& free_memory) { on_free_memory(free_memory); });
  }

 private:
  std::set<NodeId> draw_targets() {
    std::set<NodeId> nodes;
    Random& random = ctx_.runtime.random;
    for (int i = 0; i < kBalanceCandidates && !loads_.empty(); ++i) {
      const Rack& rack = topology_->racks()[random.below(topology_->racks().size())];
      const NodeId node = rack.nodes[random.below(rack.nodes.size())].id;
      if (ctx_.health.fitness_for_repair(node) == Fitness::kGood) nodes.insert(node);
    }
    return nodes;
  }

  void on_free_memory(const FreeMemoryByNode& free_memory) {
    double best_gap = 0;
    for (const auto& [source_id, load] : loads_) {
      for (const NodeId target_id : targets_) {
        const KnownMember* source = ctx_.membership.find(source_id);
        const KnownMember* target = ctx_.membership.find(target_id);
        if (!source || !target || !free_memory.contains(source_id) ||
            !free_memory.contains(target_id))
          continue;
        const double gap = gain_of(load, source->member(), free_memory.at(source_id),
                                   target->member(), free_memory.at(target_id));
        if (gap <= best_gap || !may_move(source->member(), target->member())) continue;
        best_gap = gap;
        source_ = source->member();
        target_ = target->member();
      }
    }
    if (best_gap == 0) return finish(done_, false);
    if (!loads_.at(NodeId{source_.node()}).in_open_extent) return begin_moves();
    step_ = roll(ctx_, view_, {}, {}, [this](const Status& status) {
      status&& refresh() ? begin_moves() : finish(done_, false);
    });
  }

  // Positive if the move is worth making. Moves cannot go on for ever: either the target can take
  // all that is missing, which ends the shortage, or it is emptier than the source.
  double gain_of(const Load& load, const wire::Member& source, FreeMemory on_source,
                 const wire::Member& target, FreeMemory on_target) const {
    if (on_target.largest_bytes < load.largest_missing) return 0;
    const uint64_t needed = load.bytes + load.missing_bytes + load.records * kRecordOverheadBytes;
    const bool ends_a_shortage = !full_.empty() && on_target.largest_bytes >= needed;
    const uint64_t moved = load.bytes + entry_bytes_;
    const double left =
        ends_a_shortage ? 1 : fill_of(source, static_cast<double>(on_source.bytes + moved));
    const double taken = fill_of(target, static_cast<double>(on_target.bytes) -
                                             static_cast<double>(moved + load.missing_bytes));
    return left * (1 - kBalanceGapOfSource) - kBalanceGapOfCapacity - taken;
  }

  static double fill_of(const wire::Member& member, double free_bytes) {
    return 1 - share_of(member, free_bytes);
  }

  // A move must stay within the rack, or go to a rack that its extents do not use yet and whose
  // zone may take another slot.
  bool may_move(const wire::Member& source, const wire::Member& target) const {
    if (source.rack() == target.rack()) return true;
    const auto zone_of = [&](const std::string& rack) {
      const auto index = topology_->index_of(rack);
      return index ? topology_->racks()[*index].zone : SIZE_MAX;
    };
    return std::ranges::all_of(view_.manifest().extents(), [&](const wire::Extent& extent) {
      const auto moves = [&](const wire::Slot& slot) {
        return slot.holder().rack() == source.rack();
      };
      if (std::ranges::none_of(extent.slots(), moves)) return true;
      uint32_t in_zone = 0;
      for (const wire::Slot& slot : extent.slots()) {
        const std::string& rack = slot.holder().rack();
        if (std::ranges::count(named_in(slot), target.rack(), &wire::Holder::rack) > 0)
          return false;
        if (rack != source.rack() && zone_of(rack) == zone_of(target.rack())) ++in_zone;
      }
      return in_zone < zone_limit_of(extent.code());
    });
  }

  // A session keeps one set of racks, so it leaves a rack with all its extents at once.
  void begin_moves() {
    const bool changes_rack = source_.rack() != target_.rack();
    wire::Manifest after = view_.manifest();
    for (wire::Extent& extent : *after.mutable_extents()) {
      for (wire::Slot& slot : *extent.mutable_slots()) {
        if (!extent.mark().closed() || slot.has_incoming() || !slot.parked().empty()) continue;
        if (is_guest(slot)) continue;
        const bool on_source = slot.holder().node() == source_.node();
        if (!on_source && !(changes_rack && slot.holder().rack() == source_.rack())) continue;
        name_incoming(slot, on_source ? target_ : neighbour_of_target(), ctx_.runtime.random);
        slot.set_balances(true);
      }
    }
    ctx_.runtime.counters.add("repair.balancings");
    step_ = swap_slots(ctx_, view_.manifest(), after, {}, [=, this](const Status& status) {
      if (!status || !changes_rack || !refresh()) return finish(done_, status.ok());
      step_ = roll(ctx_, view_, nodes_in(source_.rack(), Fitness::kOut), {},
                   [this](const Status&) { finish(done_, true); });
    });
  }

  const wire::Member& neighbour_of_target() {
    const std::vector<NodeId> nodes = nodes_in(target_.rack(), Fitness::kGood);
    if (nodes.empty()) return target_;
    return ctx_.membership.find(nodes[ctx_.runtime.random.below(nodes.size())])->member();
  }

  std::vector<NodeId> nodes_in(const std::string& rack, Fitness worst) const {
    std::vector<NodeId> nodes;
    const auto index = topology_->index_of(rack);
    if (!index) return nodes;
    for (const Rack::Node& node : topology_->racks()[*index].nodes) {
      if (ctx_.health.fitness_for_repair(node.id) <= worst) nodes.push_back(node.id);
    }
    return nodes;
  }

  bool refresh() {
    const ManifestRead* read = ctx_.cache.find(view_.manifest().name());
    if (!read || !read->manifest || read->manifest->id() != view_.manifest().id()) return false;
    view_ = view_of(ctx_, *read);
    return true;
  }

  RepairContext& ctx_;
  const std::shared_ptr<const Topology> topology_;
  wire::SessionView view_;
  const std::set<NodeId> full_;  // If this is not empty, only these nodes are sources.
  const uint64_t entry_bytes_;
  Callback<bool> done_;
  Loads loads_;
  std::set<NodeId> targets_;
  wire::Member source_;
  wire::Member target_;
  Pending step_;
};

// A slot moves only to a node that has room for all that it holds and lacks, so it need not move
// again. That node may have just failed once, since the alternative is no fragment at all. For
// the same reason its zone may be at its limit. The old holder then stays while it is needed.
class EndShortages : public Operation {
 public:
  EndShortages(RepairContext& ctx, wire::Manifest manifest, const Shortages& shortages,
               std::function<void()> done)
      : ctx_(ctx), before_(std::move(manifest)), after_(before_), done_(std::move(done)) {
    const auto is_full = [&](const Shortage::Slot& slot) {
      return ctx.health.is_banned(slot.node);
    };
    for (const auto& entry : shortages) {
      if (std::ranges::any_of(entry.second.slots, is_full)) shortages_.emplace_back(entry);
    }
    step_ = ask_free_memory(ctx, draw_targets(), [this](const FreeMemoryByNode& free_memory) {
      free_memory_ = free_memory;
      pass_over_nodes_that_will_refuse();
      step_ = in_steps(
          ctx_.runtime.clock, std::vector<size_t>(shortages_.size()),
          [this](const Step& step) {
            relieve(shortages_[step.list].first, shortages_[step.list].second);
          },
          [this] { swap(); });
    });
  }

 private:
  std::set<NodeId> draw_targets() {
    std::vector<NodeId> nodes;
    for (const auto& [name, known] : ctx_.membership.member_list().by_name()) {
      if (ctx_.health.fitness_for_repair(known.id()) != Fitness::kOut) nodes.push_back(known.id());
    }
    std::set<NodeId> drawn;
    while (!shortages_.empty() && !nodes.empty() && drawn.size() < kShortageCandidates) {
      std::swap(nodes[ctx_.runtime.random.below(nodes.size())], nodes.back());
      drawn.insert(nodes.back());
      nodes.pop_back();
    }
    return drawn;
  }

  // A refusal for another extent would ban the node, and so cancel the move to it, again and again.
  void pass_over_nodes_that_will_refuse() {
    for (const auto& [id, shortage] : shortages_) {
      for (const Shortage::Slot& slot : shortage.slots) {
        const auto free = free_memory_.find(slot.node);
        if (free == free_memory_.end() || slot.lacking_bytes == 0) continue;
        if (free->second.largest_bytes < shortage.largest_missing) free_memory_.erase(free);
      }
    }
  }

  // A rack with room can take only one slot of the extent, so it gets the one that helps most.
  void relieve(ExtentId id, Shortage& shortage) {
    const auto extent = std::ranges::find(*after_.mutable_extents(), raw(id), &wire::Extent::id);
    if (extent == after_.mutable_extents()->end()) return;
    std::ranges::stable_sort(shortage.slots, std::greater(), &Shortage::Slot::lacking_bytes);
    int moves = 0;
    for (const Shortage::Slot& slot : shortage.slots) {
      if (moves >= shortage.most_missing || slot.lacking_bytes == 0) break;
      if (move(*extent, slot, shortage.largest_missing)) ++moves;
    }
    has_moved_ |= moves > 0;
  }

  bool move(wire::Extent& extent, const Shortage::Slot& from, uint64_t largest_bytes) {
    const uint64_t needed = from.held_bytes + from.lacking_bytes +
                            (uint64_t{length_of(extent.mark())} + 1) * kRecordOverheadBytes;
    const auto has_room = [&](NodeId node) {
      const auto free = free_memory_.find(node);
      return free != free_memory_.end() && free->second.bytes >= needed &&
             free->second.largest_bytes >= largest_bytes;
    };
    if (has_room(from.node)) return false;
    const FitnessOf fitness_of = [&](const Rack&, NodeId node) {
      if (!has_room(node) || ctx_.health.is_flapping(node)) return Fitness::kOut;
      return ctx_.health.fitness_for_repair(node);
    };
    wire::Extent next = extent;
    wire::Slot& slot = *next.mutable_slots(from.index);
    if (from.ending) end_move(slot, *from.ending);
    const std::vector<NodeId> nodes =
        choose_replacement(*ctx_.health.topology(), fitness_of, after_, next, from.index,
                           ctx_.runtime.random.next(), /*may_crowd=*/true);
    if (nodes.empty()) return false;
    name_incoming(slot, ctx_.membership.find(nodes[0])->member(), ctx_.runtime.random);
    slot.set_balances(true);
    free_memory_.at(nodes[0]).bytes -= needed;
    extent = std::move(next);
    return true;
  }

  void swap() {
    if (!has_moved_) return finish(done_);
    ctx_.runtime.counters.add("repair.shortages_ended");
    step_ = swap_slots(ctx_, before_, after_, {}, [this](const Status&) { finish(done_); });
  }

  RepairContext& ctx_;
  const wire::Manifest before_;
  wire::Manifest after_;
  std::vector<std::pair<ExtentId, Shortage>> shortages_;
  FreeMemoryByNode free_memory_;
  bool has_moved_ = false;
  std::function<void()> done_;
  Pending step_;
};

}  // namespace

Pending end_shortages(RepairContext& ctx, wire::Manifest manifest, const Shortages& shortages,
                      std::function<void()> done) {
  return std::make_unique<EndShortages>(ctx, std::move(manifest), shortages, std::move(done));
}

Duration balancing_pause(RepairContext& ctx) {
  const auto members = std::ssize(ctx.membership.member_list().by_name());
  return ctx.runtime.random.around(std::max(kMinBalancePause, kBalancePausePerMember * members));
}

Pending balance(RepairContext& ctx, wire::SessionView view, const Loads& loads,
                Callback<bool> done) {
  return std::make_unique<Balance>(ctx, std::move(view), loads, std::set<NodeId>{},
                                   std::move(done));
}

Pending leave_full_nodes(RepairContext& ctx, wire::SessionView view, const Loads& loads,
                         Callback<bool> done) {
  std::set<NodeId> full;
  bool is_settled = true;
  for (const wire::Extent& extent : view.manifest().extents()) {
    for (const wire::Slot& slot : extent.slots()) {
      is_settled &= !slot.has_incoming() && slot.parked().empty();
      const NodeId node{slot.holder().node()};
      const bool lacks = loads.contains(node) && loads.at(node).missing_bytes > 0;
      if (lacks && ctx.health.is_banned(node)) full.insert(node);
    }
  }
  if (full.empty() || !is_settled) return ctx.runtime.clock.after({}, [done] { done(false); });
  return std::make_unique<Balance>(ctx, std::move(view), loads, std::move(full), std::move(done));
}

}  // namespace shardkeep::repair

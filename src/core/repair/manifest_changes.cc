#include "core/repair/manifest_changes.h"

#include <algorithm>

#include "core/catalog/share.h"
#include "core/paxos/mark.h"
#include "core/repair/free_memory.h"
#include "core/repair/slot_assignment.h"
#include "core/repair/steps.h"
#include "core/session/log_end.h"
#include "core/session/successor.h"

namespace shardkeep::repair {
namespace {

using Kind = SlotChange::Kind;
using Verdict = Manifests::Verdict;

constexpr size_t kChoices = 2;

wire::Extent* extent_in(wire::Manifest& manifest, uint64_t id) {
  auto& extents = *manifest.mutable_extents();
  const auto found = std::ranges::find(extents, id, &wire::Extent::id);
  return found == extents.end() ? nullptr : &*found;
}

void end_move(wire::Slot& slot, const SlotChange& change) {
  slot = unreversed(slot);
  if (change.kind != Kind::kCancel) {
    slot.mutable_holder()->Swap(slot.mutable_incoming());
    slot.mutable_holder()->set_incarnation(raw(change.incarnation));
  }
  slot.set_reversed(change.kind == Kind::kReverse);
  if (slot.reversed()) return;
  slot.clear_incoming();
  slot.clear_move();
  slot.clear_balances();
}

class ChangeSlots : public Operation {
 public:
  ChangeSlots(Workshop& shop, wire::Manifest manifest, std::vector<SlotChange> changes,
              Callback<Ok> done)
      : shop_(shop),
        before_(std::move(manifest)),
        after_(before_),
        changes_(std::move(changes)),
        done_(std::move(done)) {
    for (const SlotChange& change : changes_) {
      if (change.kind != Kind::kBegin) end_move(slot_of(change), change);
    }
    // Each nomination goes through the whole manifest, so each is a step of its own.
    step_ = in_steps(
        shop.runtime.clock, std::vector<size_t>(changes_.size()),
        [this](const Step& step) { candidates_.push_back(nominate(changes_[step.list])); },
        [this] {
          std::set<NodeId> nodes;
          for (const auto& candidates : candidates_)
            nodes.insert(candidates.begin(), candidates.end());
          step_ = ask_for_room(shop_, nodes, [this](const FreeBytes& room) { on_room(room); });
        });
  }

 private:
  wire::Slot& slot_of(const SlotChange& change) {
    return *extent_in(after_, raw(change.extent))->mutable_slots(change.slot);
  }

  // The first is named at once, so that the next slot's candidates are of another rack.
  std::vector<NodeId> nominate(const SlotChange& change) {
    if (change.kind != Kind::kBegin) return {};
    std::vector<NodeId> nodes =
        replacements_for(shop_, after_, *find_extent(after_, change.extent), change.slot,
                         change.worst, shop_.runtime.random.next());
    nodes.resize(std::min(nodes.size(), kChoices));
    if (!nodes.empty()) {
      name_incoming(slot_of(change), shop_.membership.find(nodes[0])->member(),
                    shop_.runtime.random);
    }
    return nodes;
  }

  void on_room(const FreeBytes& room) {
    for (size_t i = 0; i < changes_.size(); ++i) {
      if (candidates_[i].empty()) continue;
      wire::Slot& slot = slot_of(changes_[i]);
      if (const wire::Member* best = best_of(candidates_[i], room)) {
        name_incoming(slot, *best, shop_.runtime.random);
      } else {
        end_move(slot, {.kind = Kind::kCancel});
      }
    }
    step_ = swap_slots(shop_, before_, after_, std::move(done_));
  }

  // One with no room for new data may still have its reserve for repair (R12).
  const wire::Member* best_of(const std::vector<NodeId>& nodes, const FreeBytes& room) {
    const wire::Member* best = nullptr;
    std::pair<Fitness, double> best_cost;
    for (const NodeId node : nodes) {
      const KnownMember* known = shop_.membership.find(node);
      if (!known || !room.contains(node)) {
        shop_.health.shun(node);
        continue;
      }
      const std::pair cost(
          shop_.health.fitness(node),
          -appeal(room.at(node).bytes, known->member().capacity_bytes(), shop_.runtime.random));
      if (!best || cost < best_cost) std::tie(best, best_cost) = std::pair(&known->member(), cost);
    }
    return best;
  }

  Workshop& shop_;
  const wire::Manifest before_;
  wire::Manifest after_;
  const std::vector<SlotChange> changes_;
  Callback<Ok> done_;
  std::vector<std::vector<NodeId>> candidates_;  // By change.
  Pending step_;
};

class Roll : public Operation {
 public:
  Roll(Workshop& shop, wire::SessionView view, const std::vector<NodeId>& avoid, Callback<Ok> done)
      : shop_(shop), view_(std::move(view)), done_(std::move(done)) {
    const Shunned shunned{.avoid = avoid, .even_if_full = true};
    step_ = find_successor(shop.context, view_, shunned, [this](Result<SuccessorSearch> found) {
      if (!found) return finish(done_, found.error());
      found->successor ? close(*found->successor) : end(*found->moved_on);
    });
  }

 private:
  void close(const wire::Successor& successor) {
    const Intent intent{.kind = Intent::Kind::kRoll, .successor = successor};
    step_ = find_log_end(shop_.context, view_, intent, [this](Result<LogEnd> found) {
      if (!found) return finish(done_, found.error());
      shop_.runtime.counters.add("repair.rolls");
      end(found->view);
    });
  }

  void end(const wire::SessionView& view) {
    learn(shop_, view);
    finish(done_, Ok{});
  }

  Workshop& shop_;
  const wire::SessionView view_;
  Callback<Ok> done_;
  Pending step_;
};

// etcd must first show that it takes writes: once the extent is closed, the session answers nobody.
class Expire : public Operation {
 public:
  Expire(Workshop& shop, wire::SessionView view, wire::Mark idle, Callback<Ok> done)
      : shop_(shop), view_(std::move(view)), idle_(std::move(idle)), done_(std::move(done)) {
    step_ = shop.context.directory.reload(view_.manifest(), Freshness::kWritable, [this](auto now) {
      now ? close() : finish(done_, now.error());
    });
  }

 private:
  void close() {
    const Intent intent{.kind = Intent::Kind::kDelete, .only_if_still = idle_};
    step_ = find_log_end(shop_.context, view_, intent, [this](const Result<LogEnd>& spared) {
      if (spared.is(ErrorCode::kNotFound)) shop_.runtime.counters.add("repair.expiries");
      if (!spared) return finish(done_, spared.error());
      shop_.runtime.counters.add("repair.expiries_called_off");
      learn(shop_, spared->view);
      finish(done_, Ok{});
    });
  }

  Workshop& shop_;
  const wire::SessionView view_;
  const wire::Mark idle_;
  Callback<Ok> done_;
  Pending step_;
};

}  // namespace

Pending change_slots(Workshop& shop, wire::Manifest manifest, std::vector<SlotChange> changes,
                     Callback<Ok> done) {
  return std::make_unique<ChangeSlots>(shop, std::move(manifest), std::move(changes),
                                       std::move(done));
}

Pending swap_slots(Workshop& shop, const wire::Manifest& before, const wire::Manifest& after,
                   Callback<Ok> done) {
  const auto edit = [before, after](wire::Manifest& latest) {
    Verdict verdict = Verdict::kLeave;
    for (int i = 0; i < before.extents_size(); ++i) {
      wire::Extent* extent = extent_in(latest, before.extents(i).id());
      if (extent && have_same_slots(*extent, before.extents(i)) &&
          !have_same_slots(*extent, after.extents(i))) {
        *extent->mutable_slots() = after.extents(i).slots();
        verdict = Verdict::kSwap;
      }
    }
    return verdict;
  };
  return shop.manifests.update(before.name(), SessionId{before.id()}, edit, Urgency::kBackground,
                               [&shop, name = before.name(), done](const auto& outcome) {
                                 if (!outcome) return done(outcome.error());
                                 if (outcome->applied) shop.runtime.counters.add("repair.swaps");
                                 shop.cache.learn(name, outcome->now);
                                 done(Ok{});
                               });
}

bool have_same_slots(const wire::Extent& a, const wire::Extent& b) {
  const auto fields = [](const wire::Slot& slot) { return slot.SerializeAsString(); };
  return std::ranges::equal(a.slots(), b.slots(), {}, fields, fields);
}

void name_incoming(wire::Slot& slot, const wire::Member& member, Random& random) {
  slot.mutable_incoming()->set_node(member.node());
  slot.mutable_incoming()->set_rack(member.rack());
  slot.set_move(random.next());
}

Pending roll(Workshop& shop, wire::SessionView view, const std::vector<NodeId>& avoid,
             Callback<Ok> done) {
  return std::make_unique<Roll>(shop, std::move(view), avoid, std::move(done));
}

Pending expire(Workshop& shop, wire::SessionView view, wire::Mark idle, Callback<Ok> done) {
  return std::make_unique<Expire>(shop, std::move(view), std::move(idle), std::move(done));
}

wire::SessionView view_of(const Workshop& shop, const ManifestRead& read) {
  wire::SessionView view;
  *view.mutable_manifest() = *read.manifest;
  view.set_revision(read.changed_at);
  for (const NodeId node : nodes_of(*read.manifest)) {
    wire::Contact& contact = *view.add_contacts();
    contact.set_node(raw(node));
    contact.set_address(shop.address_of(node));
  }
  return view;
}

void learn(Workshop& shop, const wire::SessionView& view) {
  shop.cache.learn(view.manifest().name(),
                   {share(view.manifest(), view.revision()), view.revision(), view.revision()});
}

}  // namespace shardkeep::repair

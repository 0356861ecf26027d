#include <list>
#include <set>

#include "core/paxos/mark.h"
#include "core/paxos/roll.h"
#include "core/session/log/log_end.h"
#include "core/session/multi_step_call.h"
#include "core/session/sessions.h"
#include "core/session/tuning.h"
#include "wire/extent.h"

namespace shardkeep {
namespace {

Error nodes_may_return() {
  return {.code = ErrorCode::kLostForNow,
          .message =
              "most of the session's nodes are silent, and nothing is lost if they "
              "return: wait for them, or stop its owner and recover it with `force`"};
}

Error survivors_are_silent() {
  return {.code = ErrorCode::kLostForNow,
          .message =
              "some of the session's nodes are silent, and may remember more than the others: "
              "wait for them, or recover it with `force` if they are gone for good"};
}

// Whether the open extent's slots could have a majority behind a partition, if they have not lost
// their votes. Forgotten and replaced nodes have no address, and count as gone.
bool may_vote_elsewhere(const wire::SessionView& view) {
  const wire::Extent& open = open_extent(view.manifest());
  int members = 0;
  bool is_any_silent = false;
  for (const wire::Slot& slot : open.slots()) {
    const Address& address = address_of(view, NodeId{slot.holder().node()});
    if (address.empty()) continue;
    ++members;
    is_any_silent |= !may_be_alive(view, NodeId{slot.holder().node()});
  }
  return members == open.slots_size() || (is_any_silent && members >= majority_of(open));
}

// Finds the highest mark of the open extent that any member remembers. It fails unless all members
// with a slot there have answered, and those of the successor that the mark names.
class RollCall : public Operation {
 public:
  RollCall(Context& context, const wire::SessionView& view, Callback<wire::Mark> done)
      : open_(open_extent(view.manifest()).id()), done_(std::move(done)) {
    ask(context, view, open_extent(view.manifest()));
    for (const wire::Extent& successor : view.manifest().successors())
      ask(context, view, successor);
    timer_ =
        context.runtime.clock.after(awaited_ > 0 ? flow::kPatience : Duration{}, [this] { end(); });
  }

 private:
  void ask(Context& context, const wire::SessionView& view, const wire::Extent& extent) {
    for (int slot = 0; slot < extent.slots_size(); ++slot) {
      const NodeId node{extent.slots(slot).holder().node()};
      const Address address = address_of(view, node);
      if (address.empty()) continue;  // It has been forgotten or replaced.
      wire::Request request;
      *request.mutable_peek()->mutable_slot() = slot_ref(extent, slot);
      ++awaited_;
      unheard_.insert(extent.id());
      calls_.push_back(context.peers.at(address, node)
                           .call(request, [this, id = extent.id()](const wire::Reply& reply) {
                             on_reply(id, reply);
                           }));
    }
  }

  void on_reply(uint64_t extent, const wire::Reply& reply) {
    const wire::Reply::Status status = reply.status();
    if (status == wire::Reply::OK || status == wire::Reply::NO_SLOT ||
        status == wire::Reply::WRONG_INCARNATION) {
      unheard_.erase(unheard_.find(extent));
    }
    const wire::Mark& mark = reply.vote().mark();
    if (extent == open_ && is_well_formed(mark) && precedes(highest_, mark)) highest_ = mark;
    if (--awaited_ == 0 || has_heard_enough()) end();
  }

  bool has_heard_enough() const {
    return !unheard_.contains(open_) && !unheard_.contains(highest_.successor().extent().id());
  }

  void end() {
    calls_.clear();
    timer_ = nullptr;
    finish(done_, has_heard_enough() ? Result<wire::Mark>(highest_) : survivors_are_silent());
  }

  const uint64_t open_;
  Callback<wire::Mark> done_;
  int awaited_ = 0;
  std::multiset<uint64_t> unheard_;  // The extent of each slot.
  wire::Mark highest_;
  std::vector<Pending> calls_;
  Pending timer_;
};

class Recover : public MultiStepCall<Recovery> {
 public:
  Recover(Context& context, const std::string& name, bool force, Duration timeout,
          Callback<Recovery> done)
      : MultiStepCall(context, timeout, std::move(done)),
        force_(force),
        give_up_on_racks_(context.runtime.clock.now() +
                          std::min(timeout / 2, kTooFewRacksTimeout)) {
    on_timeout_.message = "no answer in time, and nothing was changed: see `shardkeep status`";
    if (!accepts_name(name)) return;
    step_ = context.catalog_client.lookup(name, Freshness::kLinearizable, [this](auto view) {
      if (!view) return end(view.error());
      recoveries_before_ = view->manifest().recoveries();
      make_sure_it_is_lost(*std::move(view));
    });
  }

 private:
  // Checks first that the end is really lost. While a majority may exist, an owner may be writing
  // to it, and a recovery could not fence that owner.
  void make_sure_it_is_lost(wire::SessionView view) {
    step_ = find_log_end(
        context_, view, log_end::Observe{.for_recovery = true}, [this, view](auto found) {
          if (found) {
            const bool was_lost = found->view.manifest().recoveries() != recoveries_before_;
            return conclude(found->view, Recovery{was_lost, found->mark.blocks()});
          }
          if (!found.is_loss()) return end(found.error());
          may_return_ = found.is(ErrorCode::kLostForNow);
          if (force_) return salvage(view, {});
          found.is(ErrorCode::kLostForNow) ? end(nodes_may_return()) : hear_all_survivors(view);
        });
  }

  // No majority can form, but a node that is only silent may still have every block.
  void hear_all_survivors(const wire::SessionView& view) {
    step_ =
        std::make_unique<RollCall>(context_, view, [this, view](const Result<wire::Mark>& mark) {
          if (mark) return salvage(view, *mark);
          // A recovery often follows an outage, and some node may be just starting.
          if (context_.runtime.clock.now() >= give_up_on_racks_) return end(mark.error());
          step_ = context_.runtime.clock.after(10 * kCreateRetryDelay,
                                               [this, view] { hear_all_survivors(view); });
        });
  }

  void salvage(const wire::SessionView& view, const wire::Mark& at_least) {
    step_ = find_log_end(context_, view, log_end::Salvage{}, [this, view, at_least](auto found) {
      if (!found) return end(found.error());
      const uint64_t lost = open_extent(view.manifest()).id();
      if (!found->view.has_unsealed() && open_extent(found->view.manifest()).id() != lost) {
        return make_sure_it_is_lost(found->view);
      }
      if (!found->view.has_unsealed() && precedes(found->mark, at_least)) {
        return end(survivors_are_silent());
      }
      choose_successor(lost, *found);
    });
  }

  // Successors may have been reserved since the recovery began. Only a manifest that is read after
  // the loss of the majority names all in which an owner can be. The log goes on in one of them
  // only if the salvage has found that its records come straight after the remembered mark.
  void choose_successor(uint64_t lost, const LogEnd& remembered) {
    const auto on_reloaded = [this, lost, remembered](Result<wire::SessionView> now) {
      if (!now) return end(now.error());
      if (open_extent(now->manifest()).id() != lost) return make_sure_it_is_lost(*std::move(now));
      wire::Roll roll = remembered.view.unsealed();
      if (!remembered.view.has_unsealed()) {
        roll.set_extent(lost);
        *roll.mutable_final_mark() = remembered.mark;
      }
      if (roll.extent() != lost) return make_sure_it_is_lost(*std::move(now));
      may_return_&& may_vote_elsewhere(*now) ? await_every_copy(*now, roll)
                                             : close_successors(*now, roll);
    };
    step_ = context_.catalog_client.reload(remembered.view.manifest(), Freshness::kLinearizable,
                                           on_reloaded);
  }

  // Nothing fences silent slots, so a client could resume the old session from any member of etcd
  // that misses the recovery. All members must answer before it begins, and have it before it ends.
  void await_every_copy(const wire::SessionView& view, const wire::Roll& roll) {
    needs_every_copy_ = true;
    lost_slots_.emplace_back(context_.peers, view);
    step_ = context_.catalog_client.reload(view.manifest(), Freshness::kInEveryCopy,
                                           [this, view, roll](const auto& now) {
                                             now ? close_successors(view, roll) : end(now.error());
                                           });
  }

  void conclude(const wire::SessionView& view, Recovery recovery) {
    // The recovery that it has found may be one that ended in doubt, or is still waiting.
    const bool may_repeat = force_ && !has_published_ && view.manifest().recoveries() > 0;
    if (!needs_every_copy_ && !may_repeat) return end(recovery);
    step_ = context_.catalog_client.reload(
        view.manifest(),
        needs_every_copy_ ? Freshness::kInEveryCopy : Freshness::kInEveryCopyIfManyAreDown,
        [this, recovery](const auto& now) { now ? outlast_rechecks(recovery) : end(now.error()); });
  }

  // An older handle may have read the manifest just before it changed (recheck.h).
  void outlast_rechecks(Recovery recovery) {
    for (Slots& slots : lost_slots_) warn(slots);
    step_ = context_.runtime.clock.after(kWaitForRechecks, [this, recovery] { end(recovery); });
  }

  // The gateway's hint may be lost. A single slot that neither has it nor was away would spare a
  // majority its check.
  static void warn(Slots& slots) {
    wire::Request request;
    request.mutable_peek()->set_warns_of_recovery(true);
    for (int slot = 0; slot < slots.size(); ++slot) {
      *request.mutable_peek()->mutable_slot() = slot_ref(slots.extent(), slot);
      slots.peer(slot).tell(request);
    }
  }

  // Closes every other reserved successor. The log may have continued in any of them, and an owner
  // that writes there needs nothing from the lost extent, so only that successor can fence it.
  void close_successors(const wire::SessionView& view, const wire::Roll& roll, int index = 0) {
    if (index == view.manifest().successors_size()) return publish(view, roll);
    if (view.manifest().successors(index).id() == roll.successor()) {
      return close_successors(view, roll, index + 1);
    }
    wire::Mark closed = roll.final_mark();
    *closed.mutable_successor() = successor_in(view, index);
    const auto on_closed = [this, view, roll, index](Result<LogEnd> moved_on) {
      if (moved_on) return make_sure_it_is_lost(std::move(moved_on->view));
      if (!moved_on.is_loss()) return end(moved_on.error());
      if (moved_on.is(ErrorCode::kLostForNow) && !force_) return end(nodes_may_return());
      close_successors(view, roll, index + 1);
    };
    on_timeout_ = {ErrorCode::kInDoubt, "no answer in time; its owner may be fenced: try again"};
    step_ = find_log_end(context_, rolled(view, closed), log_end::Abandon{}, on_closed);
  }

  // Seals the lost extent, and opens the successor that the roll names or else a new extent.
  void publish(const wire::SessionView& view, wire::Roll roll) {
    wire::Mark& mark = *roll.mutable_final_mark();
    mark.set_closed(true);
    mark.clear_sequel();
    // Name an owner that matches no handle. The old owner would otherwise follow into the next
    // extent, unaware that writes are missing (R7).
    mark.set_owner(raw(context_.runtime.random.id<HandleId>()));
    on_timeout_ = {ErrorCode::kInDoubt,
                   "no answer in time; the session may yet be recovered, without its last writes"};
    has_published_ = true;
    roll.successor() != 0 ? seal(view, roll) : open_new_extent(view, roll);
  }

  void seal(const wire::SessionView& view, wire::Roll roll) {
    const auto on_sealed = [this, view, roll](const Result<wire::SessionView>& now) mutable {
      if (now.is(ErrorCode::kLost)) {  // A restored etcd has forgotten the successor.
        roll.clear_successor();
        return close_successors(view, roll);
      }
      if (!now) return end(now.error());
      const bool was_recovered = now->manifest().recoveries() != view.manifest().recoveries();
      was_recovered ? take_over(*now) : make_sure_it_is_lost(*now);
    };
    step_ = context_.catalog_client.seal(view.manifest(), roll, on_sealed, /*recovers=*/true);
  }

  // The owner may be writing in the successor, where the manifest alone would not stop it.
  void take_over(const wire::SessionView& view) {
    const log_end::Claim action{context_.runtime.random.id<HandleId>()};
    step_ = find_log_end(context_, view, action, [this, view](Result<LogEnd> found) {
      if (found) return conclude(view, Recovery{true, found->mark.blocks()});
      if (!found.is_loss()) return end(found.error());
      make_sure_it_is_lost(view);  // The successor is lost as well.
    });
  }

  // The reserved successors may have failed too, or may hold records that come after missing ones.
  // The new extent is never reserved, so it does not matter how many of them there are.
  void open_new_extent(const wire::SessionView& view, const wire::Roll& roll) {
    wire::Request request;
    wire::Prepare& prepare = *request.mutable_prepare();
    prepare.set_session(view.manifest().name());
    prepare.set_session_id(view.manifest().id());
    prepare.set_position(open_extent(view.manifest()).position() + 1);
    prepare.set_even_if_full(true);
    *prepare.mutable_recovery() = roll;
    const auto on_reply = [this, view, roll](const wire::Reply& reply) {
      if (reply.has_view()) return make_sure_it_is_lost(reply.view());
      const Error error = reply.making_room() ? no_room_yet() : error_of(reply);
      // A recovery often follows an outage, and the gateway may not have counted all racks again.
      if (error.code != ErrorCode::kUnavailable ||
          context_.runtime.clock.now() >= give_up_on_racks_) {
        return end(error);
      }
      step_ = context_.runtime.clock.after(10 * kCreateRetryDelay,
                                           [this, view, roll] { open_new_extent(view, roll); });
    };
    step_ = context_.catalog_client.ask(std::move(request), on_reply);
  }

  const bool force_;
  const Time give_up_on_racks_;
  uint32_t recoveries_before_ = 0;
  bool may_return_ = false;  // Of the majority that was last found missing.
  bool needs_every_copy_ = false;
  bool has_published_ = false;
  std::list<Slots> lost_slots_;  // Of each lost extent whose majority may return.
};

}  // namespace

Pending recover_session(Context& context, const std::string& name, bool force, Duration timeout,
                        Callback<Recovery> done) {
  return std::make_unique<Recover>(context, name, force, timeout, std::move(done));
}

}  // namespace shardkeep

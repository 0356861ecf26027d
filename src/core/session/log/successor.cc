#include "core/session/log/successor.h"

#include <memory>

#include "core/paxos/roll.h"
#include "core/paxos/rounds.h"
#include "core/session/tuning.h"
#include "wire/extent.h"

namespace shardkeep {
namespace {

// Checks a reserved successor's slots before using it. It may have been reserved long ago, and a
// roll to nodes that have failed since would lose the session. The check also opens the connections
// that writes will use.
class FindSuccessor : public Operation {
 public:
  FindSuccessor(Context& context, wire::SessionView view, BannedNodes banned,
                Callback<SuccessorSearch> done, std::function<void()> on_asking)
      : context_(context),
        view_(std::move(view)),
        banned_(std::move(banned)),
        done_(std::move(done)),
        on_asking_(std::move(on_asking)) {
    try_next();
  }

 private:
  void try_next() {
    // Only a roll clears the reservations. When there is room for no more, a roll that the session
    // cannot do without takes a successor that has a majority, and the next roll leaves it again.
    if (tried_ == kMaxSuccessors && banned_.even_if_full &&
        !std::exchange(accepts_majority_, true)) {
      tried_ = 0;
    }
    if (tried_ == view_.manifest().successors_size()) return reserve();
    const wire::Successor successor = successor_in(view_, tried_++);
    wire::SessionView entered;
    *entered.mutable_manifest()->add_extents() = successor.extent();
    *entered.mutable_contacts() = successor.contacts();
    slots_ = std::make_unique<Slots>(context_.peers, entered);
    const auto round = accepts_majority_ ? peek_round : fitness_round;
    step_ = round(*slots_, [this, successor](const Tally& tally) {
      if (tally.outcome == Tally::Outcome::kMajority) return end(SuccessorSearch{successor});
      context_.runtime.counters.add("roll.successors_passed_over");
      for (const NodeId node : slots_->to_avoid()) banned_.avoid.push_back(node);
      try_next();
    });
  }

  void reserve() {
    if (on_asking_) on_asking_();
    step_ = context_.catalog_client.prepare(
        view_.manifest(), banned_, [this, asked = now()](Result<Preparation> got) {
          if (!got) return end(got.error());
          if (got->awaits_room) return end(no_room_yet());
          const wire::Manifest& manifest = got->view.manifest();
          if (got->prepared || manifest.id() != view_.manifest().id()) {
            return end(Error{ErrorCode::kUnavailable, "the node gave an unexpected answer"});
          }
          if (open_extent(manifest).id() != open_extent(view_.manifest()).id()) {
            return end(SuccessorSearch{.moved_on = std::move(got->view)});
          }
          if (manifest.successors_size() <= tried_) {
            return end(Error{ErrorCode::kUnavailable, "the nodes reserved for it do not answer"});
          }
          view_ = std::move(got->view);
          // All its slots have agreed a moment ago. Only a client has connections left to open.
          if (got->just_placed && !context_.trusts_marks && now() - asked < flow::kPingPeriod) {
            return end(
                SuccessorSearch{successor_in(view_, view_.manifest().successors_size() - 1)});
          }
          try_next();
        });
  }

  Time now() const { return context_.runtime.clock.now(); }

  void end(Result<SuccessorSearch> result) {
    step_ = nullptr;
    finish(done_, std::move(result));
  }

  Context& context_;
  wire::SessionView view_;
  BannedNodes banned_;
  Callback<SuccessorSearch> done_;
  std::function<void()> on_asking_;
  int tried_ = 0;
  bool accepts_majority_ = false;
  std::unique_ptr<Slots> slots_;
  Pending step_;
};

}  // namespace

Pending find_successor(Context& context, wire::SessionView view, BannedNodes banned,
                       Callback<SuccessorSearch> done, std::function<void()> on_asking) {
  return std::make_unique<FindSuccessor>(context, std::move(view), std::move(banned),
                                         std::move(done), std::move(on_asking));
}

}  // namespace shardkeep

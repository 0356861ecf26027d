#include "core/gateway/new_extent.h"

#include <algorithm>
#include <bitset>

#include "core/gateway/tuning.h"
#include "wire/extent.h"
#include "wire/lineage.h"
#include "wire/reply.h"

namespace shardkeep {
namespace {

// If any slot does not agree, the round starts over under a new extent id. That is rare, since its
// node has just answered a ping, except in a cluster that has no room left even for slots.
class NewExtent : public Operation {
 public:
  NewExtent(PlacementContext ctx, const wire::Request& request, wire::Manifest manifest,
            std::function<void(wire::Reply)> done)
      : ctx_(std::move(ctx)), manifest_(std::move(manifest)), done_(std::move(done)) {
    const wire::Prepare& prepare = request.prepare();
    if (prepare.has_recovery()) recovery_ = prepare.recovery();
    if (request.has_slot_limit())
      constraints_.slot_limit = *request_.mutable_slot_limit() = request.slot_limit();
    wire::Agree& agree = *request_.mutable_agree();
    agree.set_session(prepare.session());
    agree.set_session_id(prepare.session_id());
    agree.set_position(prepare.position());
    constraints_.probe_timeout = prepare.avoid().empty() ? kProbeTimeout : kUrgentProbeTimeout;
    constraints_.even_if_full = prepare.even_if_full();
    constraints_.cannot_wait = prepare.cannot_wait() || prepare.has_recovery();
    for (const uint64_t node : prepare.avoid()) constraints_.avoid.insert(NodeId{node});
    for (const uint64_t node : prepare.full()) constraints_.full.insert(NodeId{node});
    // The notes do not tell what is left of a tenant's shares.
    if (constraints_.has_a_quota() && !manifest_.extents().empty()) ctx_.notes = nullptr;
    ctx_.runtime.counters.add("gateway.placements");
    start_round();
  }

 private:
  void start_round() {
    calls_.clear();
    withdraw();
    round_began_ = ctx_.runtime.clock.now();
    if (++rounds_ > 1) ctx_.runtime.counters.add("gateway.agreement_failed");
    if (rounds_ > 1 || !constraints_.avoid.empty() || !constraints_.full.empty())
      ctx_.notes = nullptr;
    if (rounds_ > kMaxPlacementRounds) {
      return end(reply_of(wire::Reply::UNAVAILABLE,
                          "nodes keep failing while an extent is placed on them; try again"));
    }
    step_ = std::make_unique<NodeSearch>(
        ctx_, manifest_, constraints_, [this](NodeSearch::Outcome found) {
          found.nodes.empty() ? end(std::move(found.refusal)) : ask_to_agree(found);
        });
  }

  // Only this gateway knows that the last round's extent will never be published. Its slots would
  // otherwise stay until the session rolls, and each further attempt would leave more of them.
  void withdraw() {
    wire::Request request;
    wire::Agree& agree = *request.mutable_agree() = request_.agree();
    agree.set_withdraws(true);
    for (int slot = 0; slot < extent_.slots_size(); ++slot) {
      const wire::Holder& holder = extent_.slots(slot).holder();
      const KnownMember* known = ctx_.membership.find(NodeId{holder.node()});
      agree.set_slot(slot);
      if (known && was_agreed_to(extent_.slots(slot))) ctx_.peers.at(known->member()).tell(request);
    }
    extent_.Clear();
  }

  void ask_to_agree(const NodeSearch::Outcome& found) {
    extent_.set_id(raw(ctx_.runtime.random.id<ExtentId>()));
    extent_.set_position(request_.agree().position());
    extent_.set_epoch(ctx_.membership.epoch());
    *extent_.mutable_code() = found.code;
    request_.mutable_agree()->set_extent(extent_.id());
    if (!manifest_.extents().empty()) {
      extent_.set_recoveries(manifest_.recoveries() + (recovery_ ? 1 : 0));
      describe_successor(*request_.mutable_agree(), manifest_, extent_,
                         recovery_ ? &*recovery_ : nullptr);
    }
    for (const NodeId node : found.nodes) {
      const int slot = extent_.slots_size();
      const wire::Member& member = ctx_.membership.find(node)->member();
      wire::Holder& holder = *extent_.add_slots()->mutable_holder();
      holder.set_node(raw(node));
      holder.set_rack(member.rack());
      known_as_slow_[slot] = ctx_.slow && ctx_.slow->has(node, ctx_.runtime.clock.now());
      request_.mutable_agree()->set_slot(slot);
      calls_[slot] =
          ctx_.peers.at(member).call(request_, [this, slot](wire::Reply& r) { on_reply(slot, r); });
    }
    for (const wire::Slot& absent : found.absent) *extent_.add_slots() = absent;
    all_agreed_ = true;
    most_answered_at_.reset();
    asked_ = ctx_.runtime.clock.now();
    // The search ended with its slowest probe, which shows how long the slowest answer may take
    // now.
    const Duration wait = std::max({kFirstAgreementTimeout * (1 << (rounds_ - 1)),
                                    found.probe_timeout, 3 * (asked_ - round_began_)});
    step_ = ctx_.runtime.clock.after(wait, [this] { on_silence(); });
  }

  void on_reply(int slot, const wire::Reply& reply) {
    wire::Holder& holder = *extent_.mutable_slots(slot)->mutable_holder();
    if (reply.status() == wire::Reply::OK && reply.agreed().node() == holder.node() &&
        reply.agreed().rack() == holder.rack()) {
      holder.set_incarnation(reply.agreed().incarnation());
      if (ctx_.notes) ctx_.notes->note(NodeId{holder.node()}, reply.free_bytes(), asked_);
    } else {
      if (ctx_.notes) ctx_.notes->drop(NodeId{holder.node()});
      all_agreed_ = false;
      if (reply.disk_is_stalled() && manifest_.extents().empty() && ctx_.slow) {
        ctx_.slow->note(NodeId{holder.node()}, ctx_.runtime.clock.now());
      } else {
        constraints_.exclude(NodeId{holder.node()}, reply);
      }
    }
    calls_.erase(slot);
    if (!most_answered_at_ && calls_.size() <= extent_.code().tolerance())
      most_answered_at_ = ctx_.runtime.clock.now();
    if (!calls_.empty()) return;
    if (!all_agreed_) return start_round();
    wire::Reply prepared;
    *prepared.mutable_prepared()->mutable_extent() = std::move(extent_);
    end(std::move(prepared));
  }

  void on_silence() {
    const Duration waited = ctx_.runtime.clock.now() - asked_;
    if (!ctx_.peers.may_react(2 * extent_.slots_size(), waited)) {
      step_ = ctx_.runtime.clock.after(waited / 2, [this] { on_silence(); });
      return;
    }
    bool may_all_be_busy = true;
    for (const auto& [slot, call] : calls_) {
      const KnownMember* peer = ctx_.membership.find(node_of(slot));
      if (peer) ctx_.peers.at(peer->member()).ping();
      // A create cannot do without it, and a slow disk makes it refuse some pings.
      if (peer && peer->up && known_as_slow_[slot] && manifest_.extents().empty()) continue;
      may_all_be_busy &=
          peer &&
          !ctx_.peers.at(peer->member()).is_silent_for(kProbeTimeout, ctx_.runtime.clock.now());
    }
    if (may_all_be_busy && waited < patience_for_the_busy()) {
      step_ = ctx_.runtime.clock.after(kProbeTimeout, [this] { on_silence(); });
      return;
    }
    const Time now = ctx_.runtime.clock.now();
    for (const auto& [slot, call] : calls_) {
      // A roll can do with an absent slot.
      const bool is_hopeless = known_as_slow_[slot] && !manifest_.extents().empty();
      (is_hopeless ? constraints_.failed : constraints_.late).insert(node_of(slot));
      if (ctx_.slow && now - most_answered_at_.value_or(now) >= kSlowToAgreeAfter)
        ctx_.slow->note(node_of(slot), now);
    }
    start_round();
  }

  // A node that was known to be slow is here because no other would do. With the notes, no probe
  // has shown how slow the nodes are just now, so the pings take its place.
  Duration patience_for_the_busy() const {
    const bool are_needed = std::ranges::all_of(
        calls_, [this](const auto& call) { return known_as_slow_[call.first]; });
    if (are_needed || rounds_ == kMaxPlacementRounds) return kLongestAgreement;
    return ctx_.notes ? kMaxProbeTimeout : Duration{};
  }

  NodeId node_of(int slot) const { return NodeId{extent_.slots(slot).holder().node()}; }

  void end(wire::Reply reply) {
    step_ = nullptr;
    finish(done_, std::move(reply));
  }

  PlacementContext ctx_;
  wire::Manifest manifest_;
  std::optional<wire::Roll> recovery_;
  std::function<void(wire::Reply)> done_;
  wire::Request request_;
  NodeSearch::Constraints constraints_;
  int rounds_ = 0;
  wire::Extent extent_;
  Time round_began_;
  Time asked_;
  std::bitset<kMaxSlots> known_as_slow_;  // When they were chosen.
  std::optional<Time> most_answered_at_;
  bool all_agreed_ = false;
  std::map<int, Pending> calls_;  // By slot.
  Pending step_;
};

}  // namespace

Pending new_extent(PlacementContext ctx, const wire::Request& request, wire::Manifest manifest,
                   std::function<void(wire::Reply)> done) {
  return std::make_unique<NewExtent>(std::move(ctx), request, std::move(manifest), std::move(done));
}

}  // namespace shardkeep

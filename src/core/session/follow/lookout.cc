#include "core/session/follow/lookout.h"

#include "core/paxos/mark.h"

namespace shardkeep {

void Lookout::start(std::function<void()> then) {
  then_ = std::move(then);
  is_watching_ = true;
  const ExtentId open{open_extent(log_.manifest()).id()};
  const bool has_rolled = std::exchange(extent_, open) != open;
  if (has_rolled) without_a_vote_.reset();
  if (has_rolled || precedes(last_mark_, log_.mark())) {
    futile_hints_ = 0;
    last_mark_ = rank_of(log_.mark());
    lanes_ = {};
  }
  for (Lane& lane : lanes_) {
    if (!lane.call) wait_in(lane);
  }
  check_the_nodes_later();
}

void Lookout::pause() {
  is_watching_ = false;
  timer_ = nullptr;
}

void Lookout::wait_in(Lane& lane) {
  const int slot = next_slot();
  wire::Request request;
  *request.mutable_wait()->mutable_slot() = slot_ref(open_extent(log_.manifest()), slot);
  *request.mutable_wait()->mutable_mark() = last_mark_;
  lane.peer = &peer_of(slot);
  lane.sent = context_.runtime.clock.now();
  lane.call = lane.peer->call(
      request, [this, &lane, slot](const wire::Reply& reply) { on_answer(lane, slot, reply); });
}

void Lookout::on_answer(Lane& lane, int slot, const wire::Reply& reply) {
  const Pending finished = std::move(lane.call);
  if (reply.status() == wire::Reply::NO_SLOT || reply.status() == wire::Reply::WRONG_INCARNATION)
    without_a_vote_.set(slot);
  if (!is_watching_) return;
  // A read through the same handle may have taken the log to another extent.
  const bool is_current = ExtentId{open_extent(log_.manifest()).id()} == extent_;
  if (reply.status() != wire::Reply::OK || !is_current) return on_hint();
  futile_hints_ = 0;
  wait_in(lane);
}

// One ping of a node serves all followers in this process.
void Lookout::check_the_nodes_later() {
  Clock& clock = context_.runtime.clock;
  timer_ = clock.after(next_multiple(clock.now(), kLookoutPingPeriod) - clock.now(), [this] {
    const Time now = context_.runtime.clock.now();
    bool has_lapsed = false;
    for (Lane& lane : lanes_) {
      if (now - lane.sent > kWaitLapsesAfter || lane.peer->health(now) >= PeerHealth::kOverdue) {
        context_.runtime.counters.add("follow.waits_lapsed");
        lane.call = nullptr;
        has_lapsed = true;
      } else if (lane.peer->last_heard() < now - kLookoutPingPeriod / 2) {
        lane.peer->ping();
      }
    }
    has_lapsed ? on_hint() : check_the_nodes_later();
  });
}

int Lookout::next_slot() {
  const int slots = open_extent(log_.manifest()).slots_size();
  const Time now = context_.runtime.clock.now();
  for (int passed_over = 0;; ++passed_over) {
    const auto slot = static_cast<int>(turn_++ % slots);
    if (passed_over == slots) return slot;
    if (!without_a_vote_[slot] && peer_of(slot).health(now) < PeerHealth::kOverdue) return slot;
  }
}

Peer& Lookout::peer_of(int slot) {
  const NodeId node{open_extent(log_.manifest()).slots(slot).holder().node()};
  return context_.peers.at(address_of(log_.view(), node), node);
}

// A slot may have a mark a moment before a majority does, or for ever, if its proposer has died.
void Lookout::on_hint() {
  is_watching_ = false;
  const int futile = futile_hints_++;
  if (futile > 0) context_.runtime.counters.add("follow.futile_hints");
  const Duration delay = futile == 0 ? Duration{} : kFutileHintBackoff.delay(futile - 1);
  timer_ = context_.runtime.clock.after(delay, [this] { finish(then_); });
}

}  // namespace shardkeep

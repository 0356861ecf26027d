#include "core/stripe/relayed_fetch.h"

#include "wire/relay.h"

namespace shardkeep {

using wire::Reply;

wire::Load load_for(const GatherPlan& plan) {
  const GatherRoute& route = plan.route;
  wire::Load load;
  load.mutable_slot()->set_extent(raw(route.extent));
  *load.mutable_slot()->mutable_pass() = *route.pass;
  load.set_ballot(raw(route.ballot));
  load.set_k(route.k);
  load.set_likely_slots(route.likely.to_ullong());
  for (const Source& source : *route.sources) {
    load.add_holder_slots(source.slot);
    load.add_holder_nodes(raw(source.node));
  }
  for (const GatheredBlock& block : plan.blocks) {
    load.add_numbers(block.number);
    load.add_sizes(block.into.size());
    load.add_checksums(block.checksum);
  }
  return load;
}

RelayedFetch::RelayedFetch(Flow& flow, RelayedPlan plan, std::function<void(Outcome)> done)
    : flow_(flow),
      clock_(flow.peers().runtime().clock),
      plan_(std::move(plan)),
      done_(std::move(done)),
      checksums_(plan_.load.checksums().begin(), plan_.load.checksums().end()) {
  request_.set_priority(plan_.priority);
  *request_.mutable_load() = std::move(plan_.load);
  begin();
}

void RelayedFetch::hurry() {
  is_hurried_ = true;
  if (gather_) gather_->hurry();
}

void RelayedFetch::begin() {
  gather_.reset();
  is_leaving_ = false;
  verified_ = 0;
  began_ = clock_.now();
  timer_ = clock_.after(kWatchRelaysEvery, [this] { watch(); });
  lanes_ = std::vector<Lane>(plan_.lane ? 1 : kLanes);
  for (uint32_t i = 0; i < lanes_.size() && !is_leaving_; ++i) {
    lanes_[i].lane = plan_.lane.value_or(i);
    ask_next_hop(lanes_[i]);
  }
}

void RelayedFetch::ask_next_hop(Lane& lane) {
  while (++lane.hop < plan_.relays->hops_size()) {
    const wire::Hop& hop = plan_.relays->hops(lane.hop);
    if (hop.lane() != lane.lane) continue;
    lane.peer = &flow_.peers().at(hop.address(), NodeId{hop.node()});
    if (lane.peer->is_silent_for(kSkipRelayAfter, clock_.now()) ||
        lane.peer->keeps_refusing(clock_.now())) {
      continue;
    }
    request_.mutable_load()->mutable_slot()->set_slot(lane.lane);
    request_.mutable_load()->set_rank(hop.rank());
    lane.call = lane.peer->call(request_, [this, &lane](auto& reply) { on_loaded(lane, reply); });
    return;
  }
  end_soon(Outcome::kNoRelay);
}

void RelayedFetch::on_loaded(Lane& lane, const Reply& reply) {
  const Pending finished = std::move(lane.call);
  if (is_leaving_) return;
  if (reply.status() == Reply::NO_FRAGMENT) return end_soon(Outcome::kAskHolders);
  if (reply.status() == Reply::DENIED) return end_soon(Outcome::kUseless);
  if (reply.status() != Reply::OK || reply.checksums_size() != std::ssize(checksums_))
    return ask_next_hop(lane);
  if (lanes_.size() == 1 && lane.lane != kAllLanes)
    checksums_.assign(reply.checksums().begin(), reply.checksums().end());
  if (std::ranges::all_of(lanes_, [](const Lane& other) { return !other.call; })) gather();
}

// A Load may rightly take long, so only a ping shows that its relay is silent.
void RelayedFetch::watch() {
  const Time now = clock_.now();
  if (now - began_ >= kRelaysLoadWithin) return end_soon(Outcome::kUseless);
  timer_ = clock_.after(kWatchRelaysEvery + (now - began_) / 8, [this] { watch(); });
  for (Lane& lane : lanes_) {
    if (!lane.call || is_leaving_) continue;
    if (lane.peer->is_silent_for(kSkipRelayAfter, now)) {
      ask_next_hop(lane);
    } else if (now - kWatchRelaysEvery >= lane.peer->last_heard()) {
      lane.peer->ping();
    }
  }
}

void RelayedFetch::gather() {
  timer_ = nullptr;
  auto sources = std::make_shared<std::vector<Source>>();
  for (const Lane& lane : lanes_) {
    const wire::Hop& hop = plan_.relays->hops(lane.hop);
    sources->push_back({static_cast<int>(sources->size()), hop.address(), NodeId{hop.node()}});
  }
  const wire::Load& load = request_.load();
  GatherPlan plan{.route = {.extent = ExtentId{load.slot().extent()},
                            .ballot = Ballot{load.ballot()},
                            .k = static_cast<int>(lanes_.size()),
                            .sources = std::move(sources),
                            .likely = SlotMask().set(),
                            .priority = plan_.priority,
                            .stream = plan_.stream,
                            .first_slot = static_cast<int>(plan_.lane.value_or(0)),
                            .pass = std::make_shared<wire::Pass>(load.slot().pass()),
                            .is_relayed = true},
                  .waiting_since = plan_.waiting_since};
  for (int i = 0; i < load.numbers_size(); ++i)
    plan.blocks.push_back({load.numbers(i), checksums_[i], plan_.into[i]});
  plan.on_block = [this](size_t, bool is_verified) {
    if (is_verified && ++verified_ == checksums_.size()) return finish(done_, Outcome::kVerified);
    if (is_verified) return;
    request_.mutable_load()->set_verify(true);
    try_again_soon();
  };
  plan.on_short = [this] { try_again_soon(); };
  gather_.emplace(flow_, std::move(plan), [this](const Status&) { try_again_soon(); });
  if (is_hurried_) gather_->hurry();
}

void RelayedFetch::try_again_soon() {
  if (std::exchange(is_leaving_, true)) return;
  flow_.peers().runtime().counters.add("relay.gathers_failed");
  if (++attempts_ == kRelayAttempts) return end_soon(Outcome::kNoRelay);
  timer_ = clock_.after({}, [this] { begin(); });
}

void RelayedFetch::end_soon(Outcome outcome) {
  is_leaving_ = true;
  timer_ = clock_.after({}, [this, outcome] {
    gather_.reset();
    lanes_.clear();
    finish(done_, outcome);
  });
}

}  // namespace shardkeep

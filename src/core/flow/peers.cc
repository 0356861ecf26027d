#include "core/flow/peers.h"

#include <memory>

namespace shardkeep {
namespace {

using namespace flow;

// Whether a healthy node answers within a round trip, so that silence means something.
bool is_prompt(const wire::Request& request) {
  return request.has_get() || request.has_accept() || request.has_promise() || request.has_peek() ||
         request.has_list() || request.has_ping() || !request.batch().gets().empty();
}

// Whether the answer is also small, so that it says how soon the node can be reached.
bool is_probe(const wire::Request& request) {
  return is_prompt(request) && !request.has_get() && !request.has_list() &&
         !is_background(request.priority());
}

}  // namespace

// When its caller loses interest, a call without buffers stays out, for its answer's sake: most
// rounds end at a majority, and the stragglers are the very nodes that we want to know about.
class Peer::Call : public Operation {
 public:
  Call(Peer& peer, const wire::Request& request, ReplyHandler on_reply, CallBuffers buffers)
      : peer_(peer),
        prompt_(is_prompt(request)),
        may_stay_out_(prompt_ && buffers.receive_buffer.empty()),
        caller_(std::make_shared<Caller>(Caller{this, std::move(on_reply)})) {
    const Time sent = peer.peers_.runtime_.clock.now();
    if (prompt_) {
      ++peer.prompt_calls_;
      peer.waiting_since_ = peer.waiting_since_.value_or(sent);
      peer.start_watching();
    }
    if (is_probe(request)) peer.probed_at_ = peer.probed_at_.value_or(sent);
    const bool timed = prompt_ && !is_background(request.priority());
    auto handler = [&peer, caller = caller_, sent, timed](wire::Reply& reply) {
      const bool attended = caller->call != nullptr;
      if (attended) caller->call->end();
      peer.on_reply(reply, sent);
      if (timed && !peer.unreachable_) peer.peers_.rtt_.add(peer.last_heard_ - sent);
      if (!attended) return peer.on_unattended_reply();
      if (caller->on_reply) finish(caller->on_reply, reply);
    };
    call_ = peer.peers_.transport_.call(peer.address_, request, buffers, std::move(handler));
  }

  ~Call() override {
    if (!caller_->call) return;
    end();
    caller_->on_reply = nullptr;
    if (may_stay_out_) peer_.keep(std::move(call_));
  }

 private:
  struct Caller {
    Call* call;
    ReplyHandler on_reply;
  };

  void end() {
    caller_->call = nullptr;
    if (prompt_) --peer_.prompt_calls_;
  }

  Peer& peer_;
  const bool prompt_;
  const bool may_stay_out_;
  std::shared_ptr<Caller> caller_;
  Pending call_;
};

Pending Peer::call(const wire::Request& request, ReplyHandler on_reply, CallBuffers buffers) {
  if (peers_.batcher_.takes(request, buffers)) {
    return peers_.batcher_.add(*this, request, std::move(on_reply), buffers);
  }
  last_wanted_ = peers_.runtime_.clock.now();
  if (waiting_since_) start_watching();
  if (!is_background(request.priority()) && !std::exchange(in_use_, true)) {
    peers_.in_use_.push_back(this);
  }
  return std::make_unique<Call>(*this, request, std::move(on_reply), buffers);
}

void Peer::tell(const wire::Request& request) {
  keep(peers_.transport_.call(address_, request, {},
                              [this, sent = peers_.runtime_.clock.now()](wire::Reply& reply) {
                                on_reply(reply, sent);
                                on_unattended_reply();
                              }));
}

void Peer::ping() {
  last_wanted_ = peers_.runtime_.clock.now();
  if (!probed_at_) send_ping();
  start_watching();
}

void Peer::send_ping() {
  const Time now = peers_.runtime_.clock.now();
  if (!pinged_since_ || now - last_pinged_ > 2 * kSilentPeerPingPeriod)
    pinged_since_ = peers_.witnessed_;
  last_pinged_ = now;
  waiting_since_ = waiting_since_.value_or(now);
  probed_at_ = probed_at_.value_or(now);
  wire::Request request;
  request.mutable_ping();
  tell(request);
}

void Peer::keep(Pending call) {
  if (unattended_.size() == kMaxUnattendedCalls) {
    unattended_.erase(unattended_.begin());
    unattended_answers_ -=
        std::min<size_t>(unattended_answers_, 1);  // It may have been that one's.
  }
  unattended_.push_back(std::move(call));
}

void Peer::on_unattended_reply() {
  if (++unattended_answers_ < unattended_.size()) return;
  unattended_answers_ = 0;
  unattended_.clear();
}

void Peer::on_reply(const wire::Reply& reply, Time sent) {
  const Time now = peers_.runtime_.clock.now();
  unreachable_ = reply.status() == wire::Reply::UNREACHABLE;
  if (unreachable_) {
    waiting_since_ = waiting_since_.value_or(now);
    start_watching();
    return;
  }
  if (reply.sent_ns() != 0) {
    inbound_.add(time_of(reply.arrived_ns()) - time_of(reply.sent_ns()), now);
    outbound_.add(time_of(reply.request_arrived_ns()) - sent, now);
  }
  last_heard_ = now;
  peers_.last_heard_peer_ = this;
  if (const auto probed = std::exchange(probed_at_, {})) peers_.probe_rtt_.add(now - *probed);
  peers_.newest_answered_ = std::max(peers_.newest_answered_, sent);
  pinged_since_.reset();
  peers_.witnessed_ +=
      std::min(now - std::exchange(peers_.last_heard_any_, now), kLongestWitnessedGap);
  waiting_since_ = prompt_calls_ > 0 ? std::optional(now) : std::nullopt;
}

Duration Peer::witnessed_silence(Time now) const {
  if (!pinged_since_ || now - last_pinged_ > 2 * kSilentPeerPingPeriod) return {};
  return std::min(silence(now), peers_.witnessed_ - *pinged_since_);
}

bool Peer::is_overdue(Time now) const {
  return probed_at_ && peers_.newest_answered_ >= *probed_at_ &&
         now - *probed_at_ > peers_.probe_timeout();
}

PeerHealth Peer::health(Time now) {
  if (unreachable_ || silence(now) > peers_.silence_timeout()) {
    last_wanted_ = now;
    start_watching();
    return PeerHealth::kSilent;
  }
  if (is_overdue(now)) return PeerHealth::kOverdue;
  if (now < slow_until_) return PeerHealth::kSlow;
  return last_heard_ == Time::min() ? PeerHealth::kUntried : PeerHealth::kGood;
}

void Peer::suspect_slow(wire::Priority priority, Time since) {
  const Time now = peers_.runtime_.clock.now();
  if (slow_probe_ && now < slow_until_) return;
  peers_.runtime_.counters.add("peer.found_slow");
  slow_until_ = now + kLongestSlow;
  wire::Request request;
  request.set_priority(priority);
  request.mutable_ping();
  slow_probe_ =
      peers_.transport_.call(address_, request, {}, [this, since, now](wire::Reply& reply) {
        on_reply(reply, now);
        const Time answered = peers_.runtime_.clock.now();
        slow_until_ = answered + std::min(kSlowFactor * (answered - since), kLongestSlow);
        slow_probe_ = nullptr;
      });
  ping();
}

void Peer::start_watching() {
  if (!std::exchange(watched_, true)) peers_.watched_.push_back(this);
  peers_.watch_silent_peers();
}

// Keeps asking a silent peer for as long as anybody cares. Says whether that is so.
bool Peer::watch(Time now) {
  if (!waiting_since_ || now - last_wanted_ > kWatchedAfterLastUse) return false;
  const bool due =
      now - last_pinged_ >= kSilentPeerPingPeriod && silence(now) > peers_.silence_timeout();
  if (due) send_ping();
  return true;
}

Peer& Peers::at(const Address& address) {
  return peers_.try_emplace(address, *this, address).first->second;
}

void Peers::ping_peers_in_use(Time unless_heard_since) {
  const Time now = runtime_.clock.now();
  for (Peer* peer : std::exchange(in_use_, {})) {
    peer->in_use_ = false;
    const bool is_recent = now - peer->last_wanted_ <= kWatchedAfterLastUse;
    if (is_recent && peer->last_heard_ < unless_heard_since) peer->ping();
  }
}

void Peers::watch_silent_peers() {
  if (watch_) return;
  watch_ = runtime_.clock.after(kSilentPeerCheckPeriod, [this] {
    watch_ = nullptr;
    const Time now = runtime_.clock.now();
    for (Peer* peer : std::exchange(watched_, {})) {
      peer->watched_ = false;
      if (peer->watch(now)) peer->start_watching();
    }
  });
}

}  // namespace shardkeep

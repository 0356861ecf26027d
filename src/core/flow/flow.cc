#include "core/flow/flow.h"

#include <algorithm>
#include "base/knob.h"

namespace shardkeep {
namespace {

using namespace flow;

// About what the headers of a request and its reply take, so that tiny pieces fill a window too.
constexpr size_t kMessageBytes = 256;

}  // namespace

Flow::Flight::Flight(Flow& flow, Peer& peer, wire::Priority priority, size_t bytes,
                     std::function<void()> on_late)
    : flow_(flow),
      peer_(peer),
      priority_(priority),
      bytes_(bytes + kMessageBytes),
      asked_(flow.now()),
      arrived_before_bytes_(flow.arrived_bytes_),
      window_bytes_(flow.window_.bytes()),
      on_late_(std::move(on_late)) {
  flow.due_.push_back(*this);
  flow.due_bytes_ += bytes_;
  if (std::ranges::find(flow.used_, &peer) == flow.used_.end()) flow.used_.push_back(&peer);
}

void Flow::Flight::arrive(const wire::Reply& reply) {
  flow_.on_arrived(*this, reply);
  leave();
}

void Flow::Flight::lose_to_hedge() {
  if (is_linked() && is_late_) peer_.suspect_slow(priority_, asked_);
  leave();
}

void Flow::Flight::leave() {
  if (!is_linked()) return;
  if (is_late_) {
    flow_.late_.erase(flow_.late_.iterator_to(*this));
    flow_.wanting_.merge(flow_.parked_);
    flow_.parked_.clear();
  } else {
    flow_.due_.erase(flow_.due_.iterator_to(*this));
    flow_.due_bytes_ -= bytes_;
  }
  flow_.pump_soon();
}

Flow::Flow(Peers& peers, Direction direction, size_t queued_bytes)
    : peers_(peers), direction_(direction), window_(queued_bytes) {}

Flows::Flows(Peers& peers)
    : paced_(peers, Flow::Direction::kIn, KNOB(QP, 256) * kKiB),
      writes_(peers, Flow::Direction::kOut, KNOB(QW, 64) * kKiB),
      streams_(peers, Flow::Direction::kIn, KNOB(QS, 64) * kKiB),
      background_(peers, Flow::Direction::kIn, flow::kQueuedBytesWhenYielding) {}

Flow::Ticket Flow::ticket(wire::Priority priority, std::optional<Time> waiting_since) {
  return {priority, waiting_since.value_or(now()), next_ticket_++};
}

void Flow::want(Ticket ticket, Consumer& consumer) {
  wanting_.emplace(ticket, &consumer);
  pump_soon();
}

void Flow::withdraw(Ticket ticket) {
  wanting_.erase(ticket);
  parked_.erase(ticket);
}

Flow::Pace Flow::pace_of(const Peer& peer) const {
  if (std::ranges::any_of(late_, [&](const Flight& late) { return &late.peer_ == &peer; })) {
    return Pace::kLate;
  }
  return std::ranges::find(lagging_, &peer) == lagging_.end() ? Pace::kOnTime : Pace::kLagging;
}

void Flow::on_arrived(const Flight& flight, const wire::Reply& reply) {
  const Time arrived = now();
  const Duration round_trip = std::max(arrived - flight.asked_, Duration(1));
  arrived_at_ = arrived;
  arrived_bytes_ += flight.bytes_;
  hedge_budget_bytes_ =
      std::min(kHedgeBurstBytes, hedge_budget_bytes_ + flight.bytes_ / kBytesPerHedgedByte);
  const auto bytes = static_cast<double>(flight.bytes_);
  usual_bytes_ = rtt_.has_samples() ? usual_bytes_ + (bytes - usual_bytes_) / 8 : bytes;
  rtt_.add(round_trip);
  if (flight.priority_ == wire::RESUME_CRITICAL) critical_at_ = arrived;
  if (reply.critical_age_us() > 0) {
    const Time served = arrived - std::chrono::microseconds(reply.critical_age_us());
    if (served - round_trip > critical_at_)
      yields_until_ =
          std::max(yields_until_, served + (int)KNOB(YR, 16) * rtt_.mean() + 4 * rested_);
  }
  // A late piece has left the window already, and tells only of its own holder.
  if (flight.is_late_) return;
  const BaseDelay& path =
      direction_ == Direction::kIn ? flight.peer_.inbound() : flight.peer_.outbound();
  const Duration own_wait =
      reply.arrived_ns() == 0 ? Duration{} : arrived - time_of(reply.arrived_ns());
  Duration queueing = std::min(path.latest_queueing(), round_trip);
  if (KNOB(FILT, 0) > 0) {
    Recent& r = recent_[&flight.peer_];
    const auto period = duration_cast<Duration>(rtt_.mean() * KNOB(FILT, 0));
    if (arrived >= r.ends) {
      r.previous = arrived < r.ends + 4 * period ? r.current : Duration::max();
      r.current = Duration::max();
      r.ends = arrived + period;
    }
    r.current = std::min(r.current, queueing);
    queueing = std::min(r.current, r.previous);
  }
  if (KNOB(DBG, 0) && (int)flight.priority_ == KNOB(DBG, 0))
    fprintf(
        stderr,
        "%.3f f%p p%p b%zu rtt%.0f q%.0f own%.0f win%zu due%zu rate%.0f want%zu late%zu lag%zu\n",
        arrived.time_since_epoch().count() / 1e6, (void*)this, (void*)&flight.peer_,
        flight.bytes_ >> 10, round_trip.count() / 1e3, path.latest_queueing().count() / 1e3,
        own_wait.count() / 1e3, window_.bytes() >> 10, due_bytes_ >> 10,
        window_.bytes_per_s() / 1e6, wanting_.size(), late_.size(), lagging_.size());
  window_.adjust(
      {.bytes = flight.bytes_,
       .round_trip = round_trip,
       .queueing = queueing,
       .own_wait = std::clamp(own_wait, Duration{}, round_trip),
       .path_round_trip = flight.peer_.inbound().least() + flight.peer_.outbound().least(),
       .rested = std::exchange(rested_, {}),
       .backlog = KNOB(HI, 0) > 0 && flight.priority_ == wire::RESUME_CRITICAL
                      ? (wanting_.size() + 1) / 32.0
                      : 0,
       .window_then = static_cast<double>(flight.window_bytes_),
       .arrived_meanwhile_bytes = arrived_bytes_ - flight.arrived_before_bytes_,
       .was_window_full = window_full_at_ >= flight.asked_,
       .yields = flight.priority_ >= wire::RESUME_BULK && arrived < yields_until_});
  if (window_.may_rest_ && due_bytes_ == flight.bytes_ && window_.bytes() < flight.bytes_) {
    rested_ =
        std::min<Duration>(round_trip * (flight.bytes_ - window_.bytes()) / window_.bytes(), 100ms);
    rests_until_ = arrived + rested_;
    rest_ = peers_.runtime().clock.after(rested_, [this] { pump_soon(); });
  }
}

void Flow::pump_soon() {
  if (!pump_ && !wanting_.empty()) pump_ = peers_.runtime().clock.after({}, [this] { pump(); });
}

void Flow::pump() {
  const Time began = now();
  lagging_.clear();
  for (const Flight& flight : due_) {
    if (!rtt_.has_samples() ||
        began - flight.asked_ <= rtt_.mean() + KNOB(LAG, 0) * rtt_.deviation())
      break;
    if (std::ranges::find(lagging_, &flight.peer_) == lagging_.end())
      lagging_.push_back(&flight.peer_);
  }
  if (due_.empty() && began - arrived_at_ > kBaseDelayPeriod) window_.restart();
  if (!is_draining(began) &&
      (began >= rests_until_ ||
       (!wanting_.empty() && wanting_.begin()->first.priority == wire::RESUME_CRITICAL))) {
    peers_.batcher().begin_collecting();
    while (!wanting_.empty() && due_bytes_ < window_.bytes()) {
      if (wanting_.begin()->second->pull()) continue;
      auto idle = wanting_.extract(wanting_.begin());
      if (!late_.empty()) parked_.insert(std::move(idle));
    }
    peers_.batcher().send_collected();
    if (due_bytes_ >= window_.bytes()) window_full_at_ = now();
  }
  pump_ = nullptr;
  watch(began);
}

// A flow's own queue would come to pass for a part of the path. So once in a period it lets that
// queue drain, which idles the link for one round trip, and pings its peers ahead of the next
// pieces.
bool Flow::is_draining(Time now) {
  const bool is_time = now - empty_at_ >= kBaseDelayPeriod;
  if (!due_.empty()) return is_time;
  if (is_time && window_full_at_ > now - rtt_.timeout()) {
    for (Peer* peer : used_) peer->ping();
  }
  used_.clear();
  empty_at_ = now;
  return false;
}

Duration Flow::timeout_of(const Flight& flight) const {
  if (!rtt_.has_samples()) return peers_.silence_timeout();
  const double larger = std::max(1.0, static_cast<double>(flight.bytes_) / usual_bytes_);
  return std::min(duration_cast<Duration>(rtt_.timeout() * larger), kMostSilence);
}

// A piece that nothing has overtaken is held up by our own link, and a hedge would only add to
// that.
bool Flow::deserves_hedge(const Flight& flight, Time now) {
  if (flight.peer_.health(now) == PeerHealth::kSilent) return true;
  if (now - flight.asked_ <= time_to_probe(flight)) return false;
  const bool is_overdue = flight.peer_.is_overdue(now);
  const bool has_timed_out = now - flight.asked_ > timeout_of(flight);
  if (has_timed_out || flight.peer_.last_heard() < flight.asked_) flight.peer_.ping();
  if (!is_overdue && !has_timed_out) return false;
  const bool is_overtaken =
      is_overdue || arrived_bytes_ - flight.arrived_before_bytes_ >= due_bytes_;
  if (now - flight.asked_ > 3 * kMostSilence) return true;
  if (!is_overtaken || flight.bytes_ > hedge_budget_bytes_) return false;
  hedge_budget_bytes_ -= flight.bytes_;
  return true;
}

void Flow::find_late_flights() {
  const Time began = now();
  for (auto next = due_.begin(); next != due_.end();) {
    Flight& flight = *next++;
    if (!deserves_hedge(flight, began)) continue;
    flight.leave();
    flight.is_late_ = true;
    late_.push_back(flight);
    flight.on_late_();
  }
  watch_ = nullptr;
  watch(began);
}

// A flight that is overdue and not yet late is looked at ever more rarely.
void Flow::watch(Time now) {
  if (watch_ || due_.empty()) return;
  const Flight& oldest = due_.front();
  const Duration waited = now - oldest.asked_;
  const Duration left = std::min(time_to_probe(oldest), peers_.silence_timeout()) - waited;
  watch_ = peers_.runtime().clock.after(std::max(left, waited / 4) + Duration(1),
                                        [this] { find_late_flights(); });
}

}  // namespace shardkeep

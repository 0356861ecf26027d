#include "core/flow/throttle.h"

#include <algorithm>
#include <bit>

#include "wire/transport.h"

namespace shardkeep {
namespace {

// A session that is working yields to nobody, and in return keeps its own queue short.
constexpr Window::Manners kPacedReads{.yields_at = 100ms,
                                      .own_queue = 7ms,
                                      .first_bytes = 384 * kKiB,
                                      .floor_bytes = 64 * kKiB,
                                      .crowded_ceiling_bytes = 640 * kKiB};
constexpr Window::Manners kCriticalStreams{.yields_at = 8ms,
                                           .own_queue = 10ms,
                                           .first_bytes = 192 * kKiB,
                                           .floor_bytes = 160 * kKiB,
                                           .lowest_ceiling_bytes = 700 * kKiB,
                                           .backlog_share = 1.0 / 100};
constexpr Window::Manners kBulkStreams{.yields_at = 5ms,
                                       .own_queue = 14ms,
                                       .first_bytes = 64 * kKiB,
                                       .floor_bytes = 64 * kKiB,
                                       .backlog_share = 1.0 / 700};
constexpr Window::Manners kBackground{600us, 0ms, 32 * kKiB, 8 * kKiB};
// A process's first fragments each wait for TCP's slow start, so more of them go side by side.
constexpr Window::Manners kWrites{1s, 8ms, 1536 * kKiB, 64 * kKiB};

// Only one of a stream's holders may know of the more urgent one, and a stream that gives way asks
// each of them seldom.
constexpr Duration kGiveWayFor = 200ms;

constexpr size_t kSmallestPieceBytes = 16 * kKiB;
constexpr size_t kPiecesPerWindow = 12;
// Repair's window stays small on any link, and each piece costs both ends a message. So all
// that it has beyond this goes into one piece.
constexpr size_t kFineGrainedBackgroundBytes = 128 * kKiB;
// On starved processors every piece seems to have queued. Blocks that lack fragments cannot wait
// for that. Those with a margin still yield to a delay that a busy link would explain.
constexpr double kLeastRebuildBytesPerS = 1e6;
constexpr Duration kLongestLinkQueue = 50ms;
constexpr Duration kLongestRest = 250ms;

// Shapers and network cards let about this much through at once, which says nothing of their rate.
constexpr double kBurstBytes = 96 * kKiB;
constexpr double kPeakForgottenAfterBytes = 256 * kMiB;

constexpr size_t kMaxHedgeBudgetBytes = 2 * kMiB;
constexpr size_t kBytesPerHedgedByte = 32;

double least_bytes_per_s(wire::Priority priority, Duration latency) {
  if (!is_background(priority) || priority == wire::MAINTENANCE) return 0;
  const bool insists = priority == wire::REPAIR_NO_MARGIN || latency > kLongestLinkQueue;
  return insists ? kLeastRebuildBytesPerS : 0;
}

}  // namespace

Throttle::Throttle(Runtime& runtime, Direction direction)
    : runtime_(runtime), hedge_budget_bytes_(kMaxHedgeBudgetBytes) {
  const auto classes = direction == Direction::kIn
                           ? std::vector{kPacedReads, kCriticalStreams, kBulkStreams, kBackground}
                           : std::vector{kWrites};
  for (const Window::Manners& manners : classes) flows_.push_back({Window(manners)});
}

size_t Throttle::index_of(wire::Priority priority) const {
  return std::min<size_t>(std::max(priority, wire::PACED) - wire::PACED, flows_.size() - 1);
}

void Throttle::want(Ticket ticket, Consumer& consumer) {
  wanting_.emplace(ticket, &consumer);
  pump_soon();
}

void Throttle::withdraw(Ticket ticket) {
  wanting_.erase(ticket);
  parked_.erase(ticket);
}

void Throttle::unpark_all() {
  wanting_.merge(parked_);
  parked_.clear();
  pump_soon();
}

size_t Throttle::piece_bytes(wire::Priority priority) const {
  const size_t window = flow(priority).window.bytes();
  const size_t share = is_background(priority)
                           ? window - std::min(window, kFineGrainedBackgroundBytes)
                           : window / kPiecesPerWindow;
  const auto smallest = static_cast<size_t>(kSmallestPieceBytes * path_.speed);
  return std::bit_floor(std::max(smallest, share));
}

Throttle::Flight Throttle::on_asked(wire::Priority priority, size_t bytes) {
  const auto is_idle = [](const Flow& one) { return one.due_bytes == 0; };
  if (std::ranges::all_of(flows_, is_idle)) busy_since_ = runtime_.clock.now();
  flow(priority).due_bytes += bytes;
  return {priority, bytes, runtime_.clock.now(), arrived_bytes_};
}

void Throttle::on_arrived(const Flight& flight, size_t backlog_bytes, bool contended) {
  const Time now = runtime_.clock.now();
  const Duration latency = std::max(now - flight.asked, Duration(1));
  arrived_bytes_ += flight.bytes;
  hedge_budget_bytes_ =
      std::min(kMaxHedgeBudgetBytes, hedge_budget_bytes_ + flight.bytes / kBytesPerHedgedByte);
  learn_path(flight, latency);

  Flow& own = flow(flight.priority);
  own.latency.add(latency);
  if (contended) own.gives_way_until = now + kGiveWayFor;
  const auto bytes_meanwhile = static_cast<double>(arrived_bytes_ - flight.arrived_before_bytes);
  own.window.adjust(
      {.piece_bytes = flight.bytes,
       .latency = latency,
       .in_flight_bytes = own.due_bytes,
       .backlog_bytes = backlog_bytes,
       .least_bytes_per_s = least_bytes_per_s(flight.priority, latency),
       .bytes_per_s = bytes_meanwhile / std::chrono::duration<double>(latency).count(),
       .gives_way = now < own.gives_way_until},
      path_);
  if (const size_t window = own.window.bytes(); window < kSmallestPieceBytes) {
    const Duration rest = latency * static_cast<int64_t>(kSmallestPieceBytes - window) / window;
    own.resting_until = now + std::min(rest, kLongestRest);
  }
  on_given_up(flight);
}

void Throttle::learn_path(const Flight& flight, Duration latency) {
  const Time now = flight.asked + latency;
  speedometer_.add(flight.bytes, now - std::exchange(busy_since_, now));
  path_.speed = speedometer_.speed();
  path_.least_latency = std::min(path_.least_latency, latency);
  const double bytes = static_cast<double>(arrived_bytes_ - flight.arrived_before_bytes);
  const double rate = (bytes - kBurstBytes) / std::chrono::duration<double>(latency).count();
  const double fading = 1 - static_cast<double>(flight.bytes) / kPeakForgottenAfterBytes;
  path_.peak_bytes_per_s = std::max(rate, path_.peak_bytes_per_s * fading);
}

void Throttle::on_given_up(const Flight& flight) {
  flow(flight.priority).due_bytes -= flight.bytes;
  pump_soon();
}

bool Throttle::is_overtaken(const Flight& flight) const {
  return arrived_bytes_ - flight.arrived_before_bytes >= flow(flight.priority).due_bytes;
}

bool Throttle::spend_on_hedge(size_t bytes) {
  if (bytes > hedge_budget_bytes_) return false;
  hedge_budget_bytes_ -= bytes;
  return true;
}

// What more urgent classes have in flight counts against the window too, but one piece always fits.
bool Throttle::has_room(wire::Priority priority) const {
  size_t due_bytes = 0;
  for (size_t i = 0; i <= index_of(priority); ++i) due_bytes += flows_[i].due_bytes;
  return flow(priority).due_bytes == 0 || due_bytes < flow(priority).window.bytes();
}

void Throttle::pump_soon() {
  if (pump_ || wanting_.empty()) return;
  pump_ = runtime_.clock.after({}, [this, since = runtime_.clock.now()] {
    // A piece waits for one turn of the loop to be asked for, and for another to be read.
    path_.own_delay += (2 * (runtime_.clock.now() - since) - path_.own_delay) / 8;
    pump();
  });
}

void Throttle::pump() {
  const Time now = runtime_.clock.now();
  Time wake = Time::max();
  for (auto next = wanting_.begin(); next != wanting_.end();) {
    const wire::Priority priority = next->first.priority;
    const Time rested = flow(priority).resting_until;
    if (now < rested) wake = std::min(wake, rested);
    if (now < rested || !has_room(priority)) {
      next = wanting_.upper_bound({priority, Time::max(), UINT64_MAX});
    } else if (!next->second->pull()) {
      next = wanting_.erase(next);
    }
  }
  pump_ = nullptr;
  if (wake != Time::max()) rest_ = runtime_.clock.after(wake - now, [this] { pump(); });
}

}  // namespace shardkeep

#include "stripe/inflow.h"

#include <algorithm>
#include <bit>

namespace shardkeep {
namespace {

constexpr size_t kSmallestPieceBytes = 16 * kKiB;
constexpr size_t kPiecesPerWindow = 12;
constexpr double kSmallestWindowBytes = 2 * kSmallestPieceBytes;
constexpr double kLargestWindowBytes = 16 * kMiB;
constexpr size_t kMaxHedgeBudgetBytes = 2 * kMiB;
constexpr size_t kBytesPerHedgedByte = 32;

size_t flow_index(wire::Priority priority) {
  return std::clamp(priority, wire::PACED, wire::REPAIR_NO_MARGIN) - wire::PACED;
}

}  // namespace

Inflow::Inflow(Runtime& runtime)
    : runtime_(runtime),
      flows_{{{16ms, 512 * kKiB}, {12ms, 512 * kKiB}, {5ms, 128 * kKiB}, {2ms, 64 * kKiB}}},
      hedge_budget_bytes_(kMaxHedgeBudgetBytes) {}

Inflow::Flow& Inflow::flow(wire::Priority priority) { return flows_[flow_index(priority)]; }

const Inflow::Flow& Inflow::flow(wire::Priority priority) const {
  return flows_[flow_index(priority)];
}

const Latency& Inflow::latency(wire::Priority priority) const { return flow(priority).latency; }

void Inflow::want(Ticket ticket, Consumer& consumer) {
  wanting_.emplace(ticket, &consumer);
  pump_soon();
}

size_t Inflow::piece_bytes(wire::Priority priority) const {
  const auto share = static_cast<size_t>(flow(priority).window_bytes) / kPiecesPerWindow;
  return std::max(kSmallestPieceBytes, std::bit_floor(share));
}

void Inflow::on_asked(wire::Priority priority, size_t bytes) { flow(priority).due_bytes += bytes; }

void Inflow::on_arrived(wire::Priority priority, size_t bytes, Duration latency) {
  Flow& own = flow(priority);
  own.latency.add(latency);
  least_latency_ = std::min(least_latency_, latency);
  hedge_budget_bytes_ =
      std::min(kMaxHedgeBudgetBytes, hedge_budget_bytes_ + bytes / kBytesPerHedgedByte);

  // Over one round trip this scales the window by wanted latency / actual latency.
  const double wanted = static_cast<double>((least_latency_ + own.target_delay).count());
  const double actual = static_cast<double>(std::max(latency, Duration(1)).count());
  const double change = std::clamp(wanted / actual - 1, -0.5, 1.0);
  const bool window_was_tested = own.window_bytes < 4.0 * static_cast<double>(own.due_bytes);
  if (change < 0 || window_was_tested) {
    own.window_bytes = std::clamp(own.window_bytes + change * static_cast<double>(bytes),
                                  kSmallestWindowBytes, kLargestWindowBytes);
  }
  on_given_up(priority, bytes);
}

void Inflow::on_given_up(wire::Priority priority, size_t bytes) {
  flow(priority).due_bytes -= bytes;
  pump_soon();
}

bool Inflow::spend_on_hedge(size_t bytes) {
  if (bytes > hedge_budget_bytes_) return false;
  hedge_budget_bytes_ -= bytes;
  return true;
}

// What more urgent classes have asked for counts against the window too. One piece is the floor.
bool Inflow::has_room(wire::Priority priority) const {
  size_t due_bytes = 0;
  for (size_t i = 0; i <= flow_index(priority); ++i) due_bytes += flows_[i].due_bytes;
  const Flow& own = flow(priority);
  return own.due_bytes == 0 || static_cast<double>(due_bytes) < own.window_bytes;
}

void Inflow::pump_soon() {
  if (!pump_ && !wanting_.empty()) pump_ = runtime_.clock.after({}, [this] { pump(); });
}

void Inflow::pump() {
  for (auto next = wanting_.begin(); next != wanting_.end();) {
    const wire::Priority priority = next->first.first;
    if (!has_room(priority)) {
      next = wanting_.upper_bound({priority, UINT64_MAX});
    } else if (!next->second->pull()) {
      next = wanting_.erase(next);
    }
  }
  pump_ = nullptr;
}

}  // namespace shardkeep

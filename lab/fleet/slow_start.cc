#include "lab/fleet/slow_start.h"

#include <algorithm>
#include <optional>

#include "lab/fleet/costs.h"

namespace shardkeep::fleet {
namespace {

constexpr size_t kInitialWindowBytes = size_t{10} * 1448;

}  // namespace

class SlowStart::Transfer final : public Operation {
 public:
  Transfer(SlowStart& owner, Window& window, Route route, size_t bytes,
           std::function<void(size_t)> make_call)
      : route(route),
        left_bytes(bytes),
        make_call(std::move(make_call)),
        owner_(owner),
        window_(window) {}
  ~Transfer() override {
    called ? owner_.on_acknowledged(window_, left_bytes, *called)
           : static_cast<void>(window_.waiting.remove(this));
  }

  Route route;
  size_t left_bytes;
  size_t ahead_bytes = 0;
  std::function<void(size_t)> make_call;
  std::optional<Time> called;

 private:
  SlowStart& owner_;
  Window& window_;
};

// There and back, with its bytes one way. The kernels see to it, so the peer's process may be busy.
class SlowStart::Burst final : public Packet {
 public:
  Burst(SlowStart& owner, Window& window, Route route, size_t bytes)
      : owner_(owner), window_(window), route_(route), bytes_(bytes) {
    queue = route.queue;
  }

  void leave(std::unique_ptr<Packet> self) {
    sent_ = owner_.host_.shard().now();
    send(std::move(self), owner_.host_, *route_.peer, route_.is_inbound ? 0 : bytes_, sent_);
  }

  void arrive(std::unique_ptr<Packet> self) override {
    if (std::exchange(has_turned_, true)) return owner_.on_acknowledged(window_, bytes_, sent_);
    queue = route_.queue_back;
    send(std::move(self), *route_.peer, owner_.host_, route_.is_inbound ? bytes_ : 0,
         route_.peer->shard().now());
  }

 private:
  SlowStart& owner_;
  Window& window_;
  Route route_;
  size_t bytes_;
  Time sent_{};
  bool has_turned_ = false;
};

Pending SlowStart::transfer(Window& window, Route route, size_t bytes,
                            std::function<void(size_t)> make_call) {
  decay(window);
  auto transfer = std::make_unique<Transfer>(*this, window, route, bytes, std::move(make_call));
  window.waiting.push_back(transfer.get());
  pump(window);
  return transfer;
}

// An idle window is halved for each retransmission timeout that passes.
void SlowStart::decay(Window& window) const {
  if (window.in_flight_bytes > 0) return;
  const Duration idle = host_.shard().now() - window.last_used;
  const int64_t timeouts = idle / (kRetransmission + window.round_trip);
  window.bytes = std::max(kInitialWindowBytes, window.bytes >> std::min<int64_t>(timeouts, 32));
}

void SlowStart::pump(Window& window) {
  while (!window.waiting.empty()) {
    Transfer& first = *window.waiting.front();
    const size_t room = window.bytes - std::min(window.bytes, window.in_flight_bytes);
    // A call to a silent host fails in its own time.
    if (first.left_bytes <= room || !network_.connects(host_, *first.route.peer)) {
      window.waiting.pop_front();
      window.in_flight_bytes += first.left_bytes;
      first.called = host_.shard().now();
      first.make_call(first.ahead_bytes);
      continue;
    }
    if (room == 0) return;
    window.in_flight_bytes += room;
    first.left_bytes -= room;
    first.ahead_bytes += room;
    auto burst = std::make_unique<Burst>(*this, window, first.route, room);
    Burst& leaving = *burst;
    leaving.leave(std::move(burst));
  }
}

// Only a window that is at least half used grows.
void SlowStart::on_acknowledged(Window& window, size_t bytes, Time sent) {
  if (2 * window.in_flight_bytes >= window.bytes || !window.waiting.empty()) window.bytes += bytes;
  window.in_flight_bytes -= bytes;
  window.last_used = host_.shard().now();
  window.round_trip = window.last_used - sent;
  pump(window);
}

}  // namespace shardkeep::fleet

#include "sim/world/link.h"

namespace shardkeep::sim {

void Link::carry(Scheduler& scheduler, Turn turn) {
  waiting_.push_back(std::move(turn));
  if (!busy_) start_next(scheduler);
}

void Link::start_next(Scheduler& scheduler) {
  busy_.reset();
  while (!waiting_.empty() && !busy_) {
    Turn turn = std::move(waiting_.front());
    waiting_.pop_front();
    if (turn.first_hop && !turn.packet->depart()) continue;
    const uint64_t bytes = turn.packet->size_bytes();
    const Duration time =
        per_packet_ + (bytes_per_s_ > 0 ? Duration(1'000'000'000 * bytes / bytes_per_s_) : 0ns);
    busy_ = scheduler.after(time, [this, &scheduler, carried = std::move(turn.carried)] {
      start_next(scheduler);
      carried();
    });
  }
}

}  // namespace shardkeep::sim

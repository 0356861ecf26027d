// Models the bandwidth of the virtual network.
#pragma once

#include <deque>
#include <functional>

#include "sim/world/packet.h"
#include "sim/world/scheduler.h"

namespace shardkeep::sim {

// One direction of a link. It carries one packet at a time, in the order of arrival.
class Link {
 public:
  struct Turn {
    PacketPtr packet;
    bool first_hop = false;
    std::function<void()> carried;
  };

  // A rate of zero, which is the default, means unlimited.
  void set_rate(uint64_t bytes_per_s) { bytes_per_s_ = bytes_per_s; }
  bool is_limited() const { return bytes_per_s_ != 0; }

  void carry(Scheduler& scheduler, Turn turn);

 private:
  void start_next(Scheduler& scheduler);

  uint64_t bytes_per_s_ = 0;
  std::deque<Turn> waiting_;
  Pending busy_;
};

}  // namespace shardkeep::sim

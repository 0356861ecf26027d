// Models the bandwidth of the virtual network, and the processors that handle its packets.
#pragma once

#include <deque>
#include <functional>
#include <optional>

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
  // Each packet then takes this long besides, and those that find `most_waiting` ahead are dropped.
  void set_cost(Duration per_packet, size_t most_waiting = SIZE_MAX) {
    per_packet_ = per_packet;
    most_waiting_ = most_waiting;
  }
  // A dropped packet then comes again after this long, as TCP would send it. Otherwise it is lost.
  void set_retransmission(Duration timeout) { retransmission_ = timeout; }
  std::optional<Duration> retransmission() const { return retransmission_; }
  bool is_limited() const { return bytes_per_s_ != 0 || per_packet_ > 0s; }
  bool is_full() const { return waiting_.size() >= most_waiting_; }

  void carry(Scheduler& scheduler, Turn turn);

 private:
  void start_next(Scheduler& scheduler);

  uint64_t bytes_per_s_ = 0;
  Duration per_packet_{};
  size_t most_waiting_ = SIZE_MAX;
  std::optional<Duration> retransmission_;
  std::deque<Turn> waiting_;
  Pending busy_;
};

}  // namespace shardkeep::sim

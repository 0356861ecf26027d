// TCP's slow start. In a storm every connection is new or has been idle, and every queue is long,
// so the round trips that a transfer needs matter as much as its bytes.
//
// The caller keeps the window for both directions. What does not fit is sent ahead in bursts, each
// a real round trip over the links, and the call itself carries the rest.
#pragma once

#include <functional>
#include <list>

#include "lab/fleet/network.h"

namespace shardkeep::fleet {

class SlowStart {
 public:
  class Transfer;

  // Of one connection.
  struct Window {
    size_t bytes = 0;
    size_t in_flight_bytes = 0;
    Time last_used{};
    Duration round_trip{};
    std::list<Transfer*> waiting;
  };

  struct Route {
    Host* peer = nullptr;
    bool is_inbound = false;
    Queue queue = Queue::kUnmarked;
    Queue queue_back = Queue::kUnmarked;
  };

  SlowStart(Network& network, Host& host) : network_(network), host_(host) {}

  // Runs `make_call`, now or later, with the bytes that went ahead. The rest count as in flight
  // until the result is destroyed.
  [[nodiscard]] Pending transfer(Window& window, Route route, size_t bytes,
                                 std::function<void(size_t)> make_call);

 private:
  class Burst;

  void decay(Window& window) const;
  void pump(Window& window);
  void on_acknowledged(Window& window, size_t bytes, Time sent);

  Network& network_;
  Host& host_;
};

}  // namespace shardkeep::fleet

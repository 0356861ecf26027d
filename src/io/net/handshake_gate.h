// Lets a client that has no ticket make one full handshake, while its other connections wait for
// the ticket that this brings. That node may be frozen, so each of the others waits only so long.
#pragma once

#include <boost/intrusive/list.hpp>
#include <functional>

#include "base/runtime.h"

namespace shardkeep::net {

class HandshakeGate {
 public:
  explicit HandshakeGate(Clock& clock) : clock_(clock) {}

  // Runs `begin` in a later turn. Keep the result until the handshake has ended, well or badly,
  // which lets all the others begin. `round_trip` is how long the dial took, and `path` the
  // network's part of that.
  [[nodiscard]] Pending enter(Duration round_trip, Duration path, std::function<void()> begin);

 private:
  struct Place final : Operation,
                       boost::intrusive::list_base_hook<
                           boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    ~Place() override;
    void begin_after(Duration wait);

    HandshakeGate* gate = nullptr;
    Duration round_trip{};
    std::function<void()> begin;  // Empty once it has run.
    Pending timer;
  };

  void time_the_next();
  void open();

  Clock& clock_;
  boost::intrusive::list<Place, boost::intrusive::constant_time_size<false>> places_;
};

}  // namespace shardkeep::net

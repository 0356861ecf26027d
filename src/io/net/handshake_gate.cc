#include "io/net/handshake_gate.h"

#include "io/net/limits.h"

namespace shardkeep::net {

Pending HandshakeGate::enter(Duration round_trip, std::function<void()> begin) {
  Duration wait{};
  for (auto ahead = places_.begin(); ahead != places_.end() && wait < kLongestWaitForTicket;
       ++ahead) {
    wait = std::max(kFirstWaitForTicket + 2 * round_trip, kWaitForTicketFactor * wait);
  }
  auto place = std::make_unique<Place>();
  place->gate = this;
  place->begin = std::move(begin);
  place->begin_after(std::min(wait, kLongestWaitForTicket));
  places_.push_back(*place);
  return place;
}

void HandshakeGate::Place::begin_after(Duration wait) {
  timer = gate->clock_.after(wait, [this] { std::exchange(begin, nullptr)(); });
}

HandshakeGate::Place::~Place() {
  if (begin || !is_linked()) return;
  for (Place& other : gate->places_) {
    if (other.begin) other.begin_after(0s);
  }
}

}  // namespace shardkeep::net

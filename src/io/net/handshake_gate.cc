#include "io/net/handshake_gate.h"

#include "io/net/limits.h"

namespace shardkeep::net {

Pending HandshakeGate::enter(Duration round_trip, Duration path, std::function<void()> begin) {
  auto place = std::make_unique<Place>();
  place->gate = this;
  place->round_trip = std::min(round_trip, kLongestWaitForTicket / kWaitForTicketFactor);
  place->begin = std::move(begin);
  places_.push_back(*place);
  if (path >= kPathTooLongForTicket) place->begin_after(0s);
  time_the_next();
  return place;
}

// A wait counts from the beginning of the handshake before it. In a process that is short of
// processor time, all the waits would otherwise be over before the first hello has left.
void HandshakeGate::time_the_next() {
  Duration wait{};
  for (Place& place : places_) {
    if (place.begin) {
      if (!place.timer) place.begin_after(wait);
      return;
    }
    wait = std::max(kFirstWaitForTicket + 2 * place.round_trip, kWaitForTicketFactor * wait);
    wait = std::min(wait, kLongestWaitForTicket);
  }
}

void HandshakeGate::open() {
  for (Place& place : places_) {
    if (place.begin) place.begin_after(0s);
  }
}

void HandshakeGate::Place::begin_after(Duration wait) {
  timer = gate->clock_.after(wait, [this, wait] {
    std::exchange(begin, nullptr)();
    wait < kLongestWaitForTicket ? gate->time_the_next() : gate->open();
  });
}

HandshakeGate::Place::~Place() {
  if (!is_linked()) return;
  unlink();
  begin ? gate->time_the_next() : gate->open();
}

}  // namespace shardkeep::net

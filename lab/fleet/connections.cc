#include "lab/fleet/connections.h"

namespace shardkeep::fleet {

std::pair<Connection*, bool> Connections::begin_call(uint32_t number) {
  auto found = by_number_.find(number);
  const bool is_new = found == by_number_.end();
  if (is_new) {
    make_room();
    found = by_number_.emplace(number, &all_.emplace_back(Connection{number})).first;
  }
  ++found->second->open_calls;
  found->second->was_used = true;
  return {found->second, is_new};
}

// This is the clock algorithm, since keeping the exact order of use would cost every call three
// cache misses. A connection stays while a burst of its slow start is on the way, which points to
// it.
void Connections::make_room() {
  for (size_t left = 2 * all_.size(); left > 0 && all_.size() >= limit_; --left) {
    Connection& first = all_.front();
    if (std::exchange(first.was_used, false) || first.open_calls > 0 ||
        first.window.in_flight_bytes > 0) {
      all_.splice(all_.end(), all_, all_.begin());
    } else {
      by_number_.erase(first.number);
      all_.pop_front();
    }
  }
}

}  // namespace shardkeep::fleet

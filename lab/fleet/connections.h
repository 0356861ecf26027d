// The connections that one simulated process has opened. Like the real transport, it closes one
// that has long been idle when it is at its limit (src/io/net/rpc_client.h).
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <list>

#include "io/net/run.h"
#include "lab/fleet/slow_start.h"

namespace shardkeep::fleet {

struct Connection {
  uint32_t number = 0;  // By host, and then by class.
  uint32_t open_calls = 0;
  bool was_used = false;  // Since it was last considered for closing.
  Time established_at{};
  SlowStart::Window window;
  std::array<net::Run, kTrafficClasses> runs;
};

class Connections {
 public:
  explicit Connections(size_t limit) : limit_(limit) {}

  // Opens the connection if need be, and says whether it did. It stays until `open_calls`, which
  // this raises, is 0 again.
  std::pair<Connection*, bool> begin_call(uint32_t number);
  const Connection* find(uint32_t number) const {
    const auto found = by_number_.find(number);
    return found == by_number_.end() ? nullptr : found->second;
  }

  const std::list<Connection>& all() const { return all_; }

 private:
  void make_room();

  const size_t limit_;
  std::list<Connection> all_;  // The next to be considered for closing is the first.
  boost::unordered_flat_map<uint32_t, Connection*> by_number_;
};

}  // namespace shardkeep::fleet

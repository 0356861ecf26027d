// Finds out that a connection's own path is dead although its peer is not. A network with parallel
// links chooses one by the connection's ports, so a link that drops everything hits only some.
#pragma once

#include "io/net/dial.h"

namespace shardkeep::net {

// While the peer's kernel acknowledges nothing, it dials the peer from other ports. If that gets
// through, and the connection still stalls a period later, the path is dead. A peer that is paused,
// down or cut off never looks so.
class PathWatch {
 public:
  struct Hooks {
    std::function<ByteStream*()> stream;  // Null while there is none.
    // Whether an answer is due, and nothing has been read since then.
    std::function<bool(Time since)> waits_in_vain;
    std::function<bool()> has_calls;
    std::function<void()> on_dead_path;  // May destroy the watch.
  };

  PathWatch(boost::asio::io_context& io, Runtime& runtime, const Address& to, Hooks hooks)
      : io_(io), runtime_(runtime), to_(to), hooks_(std::move(hooks)) {}

  // Call it when a call begins. The watch ends by itself once nothing is under way.
  void begin() {
    if (!timer_) look_later();
  }

 private:
  void look_later();
  void look();
  void try_another_path();

  boost::asio::io_context& io_;
  Runtime& runtime_;
  const Address& to_;
  const Hooks hooks_;
  Pending timer_;
  Pending dial_;
  bool is_probing_ = false;
  bool has_another_path_ = false;
};

}  // namespace shardkeep::net

// Paces the dials that are unlikely to succeed. A process whose link is overloaded finds every peer
// silent, and its dials to all of them would keep the link overloaded (journal/connections.md).
#pragma once

#include <map>
#include <set>
#include <vector>

#include "io/net/dial.h"

namespace shardkeep::net {

// A dial starts at once, unless its peer's last dial timed out or most recent dials did. Only
// kMaxDoubtfulDials of each of these two kinds run at a time, so peers that are known to be dead
// do not delay a dial to a new one. A dial that gets no turn within kDialTimeout fails without
// having opened a socket.
//
// A refusal comes too soon for that to limit anything. So while very many peers refuse, they are
// dialled again at a limited rate, and the other dials to them fail at once, as they did before.
class Dialer {
 public:
  Dialer(boost::asio::io_context& io, Runtime& runtime) : io_(io), runtime_(runtime) {}

  // The dialer must outlive the result.
  [[nodiscard]] Pending dial(const Address& to, SocketOptions options,
                             Callback<std::unique_ptr<ByteStream>> done);
  // Bounds the memory that peers take which nobody calls any more.
  void forget_failures() {
    silent_.clear();
    excess_timeouts_ = 0;
    refusing_.clear();
  }

 private:
  class Request;
  enum class Outcome : uint8_t { kConnected, kRefused, kTimedOut };  // Any quick failure refuses.
  struct Queue {
    size_t running = 0;
    std::vector<Request*> waiting;
    Pending next_turn;
  };

  void start_waiting_dials(Queue& queue);
  bool may_try(const Address& to);
  void note_outcome(const Address& to, Outcome outcome);

  boost::asio::io_context& io_;
  Runtime& runtime_;
  std::set<Address> silent_;    // Their last dial timed out.
  size_t excess_timeouts_ = 0;  // By how many the recent dials that timed out outnumber the others.
  std::map<Address, Time> refusing_;  // Their last dial was refused. The time is of the latest try.
  Time retried_at_ = Time::min();     // Of the latest limited dial to any of them.
  Queue to_silent_peers_;
  Queue to_other_peers_;
};

}  // namespace shardkeep::net

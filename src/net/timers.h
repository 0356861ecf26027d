#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <map>

#include "base/runtime.h"

namespace shardkeep::net {

// Any number of timers on one alarm. Most timers are cancelled, so setting and cancelling one makes
// no system call unless it is the earliest; the alarm may ring for nothing instead.
class Timers final : public Clock {
 public:
  explicit Timers(boost::asio::io_context& io) : io_(io), alarm_(io) {}

  Time now() const override { return std::chrono::steady_clock::now(); }
  Pending after(Duration delay, std::function<void()> fire) override;

 private:
  class Timer;
  using Queue = std::multimap<Time, Timer*>;  // Equal keys stay in the order of insertion.

  void wake_by(Time due);
  void wake();
  void fire_after_turns(int turns, Time until);

  boost::asio::io_context& io_;
  boost::asio::steady_timer alarm_;
  Queue queue_;
  Time alarm_at_ = Time::max();
  bool waking_ = false;  // A round of firing is under way, and will set the alarm when it ends.
};

}  // namespace shardkeep::net

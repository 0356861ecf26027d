// The Clock of a real process.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <map>

#include "base/runtime.h"
#include "io/net/scheduler.h"

namespace shardkeep::net {

// Those of the calling thread, or zeros if the kernel does not say.
CoreWaits read_core_waits();

// Runs any number of timers on one system alarm. Most timers are cancelled before they fire, so
// only setting the earliest one makes a system call. In exchange, the alarm may go off with nothing
// due.
class Timers final : public Clock {
 public:
  // `on_stall` is told when the loop begins to catch up with its sockets (kStall), and when it
  // ends.
  Timers(boost::asio::io_context& io, std::function<void(bool begins)> on_stall)
      : io_(io), on_stall_(std::move(on_stall)), alarm_(io) {}

  Time now() const override { return std::chrono::steady_clock::now(); }
  Duration wall_time() const override {
    return std::chrono::system_clock::now().time_since_epoch();
  }
  Pending after(Duration delay, std::function<void()> fire) override;
  Pending when_idle(std::function<void()> fire) override {
    return scheduler_.push(rank_of_idle_work(now()), std::move(fire));
  }
  bool is_machine_busy() override { return scheduler_.is_machine_busy(); }
  double core_share() override { return scheduler_.core_share(); }

  // The event loop takes its turns.
  Scheduler& scheduler() { return scheduler_; }

 private:
  class Timer;
  using Queue = std::multimap<Time, Timer*>;  // Equal keys stay in the order of insertion.

  void wake_by(Time due);
  void wake();
  void fire_after_turns(int turns, Time until);

  boost::asio::io_context& io_;
  std::function<void(bool)> on_stall_;
  boost::asio::steady_timer alarm_;
  Queue queue_;
  Time alarm_at_ = Time::max();
  bool waking_ = false;  // Timers are being fired, and the alarm will be set afterwards.
  Scheduler scheduler_{std::chrono::steady_clock::now, read_core_waits};
};

}  // namespace shardkeep::net

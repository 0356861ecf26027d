// A session's load on one handle: paced or flat-out writes and reads, or recorded turns. It is open
// loop: a call is made when it is due, however many earlier ones are still waiting.
#pragma once

#include "owner.h"
#include "rng.h"

namespace shardkeep::load {

// Its timers refer to it, so it must last as long as the backend runs them.
class Traffic {
 public:
  Traffic(Backend& backend, const SessionPlan& plan, Owner& owner, uint64_t seed);

  // Replays the turns after `turns_from`; everything else starts at `from`.
  void start(Time from, Time turns_from);
  void stop();

 private:
  using Action = void (Traffic::*)(Time);

  bool is_on(Time due) const;
  void schedule(Rng& rng, Pace pace, Time after, Action action);
  void continue_flat_out(bool ok, Action action);

  void write_burst(Time due);
  void write_one(Time due, Owner::Done done);
  void read_one(Time due);
  void schedule_turn(size_t turn);
  void play(const Turn& turn, Time due);
  uint32_t draw_block_bytes();

  Backend& backend_;
  const SessionPlan& plan_;
  Owner& owner_;
  Rng write_times_, read_times_, write_choices_, read_choices_;
  Payload next_block_;  // Made ahead, so that making it counts in no latency.
  uint32_t burst_in_flight_ = 0;
  bool stopped_ = false;
};

}  // namespace shardkeep::load

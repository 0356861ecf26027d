// Tells a follower when it is worth reading the mark again (R24). That is only a hint.
#pragma once

#include <array>
#include <functional>

#include "core/session/context/context.h"
#include "core/session/records/log.h"
#include "core/session/tuning.h"

namespace shardkeep {

// The next time that is a multiple of `step`. A process's followers act at such times together, so
// their requests to a node share a packet. Waking a thread costs ten times as much as a request.
inline Time next_multiple(Time time, Duration step) {
  return time + step - time.time_since_epoch() % step;
}

// It keeps a Wait at a few slots of the open extent. Each next one goes to another slot, so one
// that the owner cannot reach hides a change only for a moment, and followers spread over all.
class Lookout {
 public:
  Lookout(Context& context, const Log& log) : context_(context), log_(log) {}

  // Runs `then` once a slot has a later mark than the log, or fails to say that it has none.
  void start(std::function<void()> then);
  // The Waits stay open for the next start, since their nodes would hold them in any case.
  void pause();

 private:
  struct Lane {
    Pending call;
    Peer* peer = nullptr;
    Time sent;
  };

  void wait_in(Lane& lane);
  void on_answer(Lane& lane, int slot, const wire::Reply& reply);
  void check_the_nodes_later();
  int next_slot();
  Peer& peer_of(int slot);
  void on_hint();

  Context& context_;
  const Log& log_;
  std::function<void()> then_;
  std::array<Lane, kSlotsWaitedAt> lanes_;
  Pending timer_;
  bool is_watching_ = false;
  uint32_t turn_ = context_.runtime.random.below(kMaxSlots);
  ExtentId extent_{};
  SlotMask without_a_vote_;  // Of that extent.
  wire::Mark last_mark_;     // Of the log, at the last start.
  int futile_hints_ = 0;     // In a row. The log was no further after them.
};

}  // namespace shardkeep

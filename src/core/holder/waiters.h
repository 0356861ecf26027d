// Holds followers' Waits until their slot has a later mark (R24).
//
// Each answer makes a follower refresh, which costs every slot of the session a few requests. So a
// slot gives them at a bounded rate. Many followers of a busy session then see its changes in
// larger steps, and do not slow its owner down.
#pragma once

#include <list>
#include <map>

#include "core/holder/holder.h"
#include "wire/transport.h"

namespace shardkeep {

class Waiters {
 public:
  Waiters(Runtime runtime, Holder& holder) : runtime_(runtime), holder_(holder) {}

  void handle(const wire::Wait& wait, Responder respond);
  // Call it after the slot has answered an Accept.
  void on_accept(const wire::SlotRef& slot);

 private:
  struct Waiter {
    wire::Mark mark;
    Time since;
    Responder respond;
  };
  struct Queue {
    wire::SlotRef slot;
    std::list<Waiter> waiters;  // The oldest comes first.
    Time paid_until{};          // Each answer moves this on by its share of the rate.
    Pending turn;
  };

  wire::Reply peek(const wire::SlotRef& slot);
  void wake(Queue& queue);
  void expire();

  Runtime runtime_;
  Holder& holder_;
  std::map<HoldingKey, Queue> queues_;
  size_t count_ = 0;
  Pending tick_;
};

}  // namespace shardkeep

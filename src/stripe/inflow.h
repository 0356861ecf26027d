// Decides how many bytes this process may have on their way to it, and whose.
//
// Switches queue first-in first-out, so the only place to give one flow precedence over another is
// where its bytes are asked for. Each class of traffic has a window that holds the queueing delay
// near a target of its own. Where classes meet, on any link and from any processes, the one with
// the higher target keeps the queue above the other's, which then shrinks to its floor.
#pragma once

#include <array>
#include <map>

#include "base/runtime.h"
#include "peers/latency.h"
#include "wire/message.pb.h"

namespace shardkeep {

class Inflow {
 public:
  class Consumer {
   public:
    virtual ~Consumer() = default;
    // Asks for one piece, or returns false if it wants none now. It must not end anything.
    virtual bool pull() = 0;
  };

  // A consumer's place in the order: by priority, then by age.
  using Ticket = std::pair<wire::Priority, uint64_t>;

  explicit Inflow(Runtime& runtime);

  Ticket ticket(wire::Priority priority) { return {priority, next_ticket_++}; }
  // It will be pulled from, as room allows, until it wants no more or withdraws.
  void want(Ticket ticket, Consumer& consumer);
  void withdraw(Ticket ticket) { wanting_.erase(ticket); }

  // Small on slow links, so that queues stay short; large on fast ones, to save CPU.
  size_t piece_bytes(wire::Priority priority) const;

  void on_asked(wire::Priority priority, size_t bytes);
  void on_arrived(wire::Priority priority, size_t bytes, Duration latency);
  void on_given_up(wire::Priority priority, size_t bytes);

  const Latency& latency(wire::Priority priority) const;
  // Hedges are paid for out of what has arrived, so they cannot feed an overload.
  bool spend_on_hedge(size_t bytes);

 private:
  struct Flow {
    Duration target_delay;
    double window_bytes;
    size_t due_bytes = 0;
    Latency latency{20ms};
  };

  Flow& flow(wire::Priority priority);
  const Flow& flow(wire::Priority priority) const;
  bool has_room(wire::Priority priority) const;
  void pump_soon();
  void pump();

  Runtime& runtime_;
  std::array<Flow, 4> flows_;
  Duration least_latency_ = Duration::max();
  size_t hedge_budget_bytes_;
  uint64_t next_ticket_ = 0;
  std::map<Ticket, Consumer*> wanting_;
  Pending pump_;
};

}  // namespace shardkeep

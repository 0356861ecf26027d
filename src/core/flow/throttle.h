// Decides whose piece a process moves next, and when: one for what it reads, and one for what it
// writes. Each class of traffic has a Window; within a class, the more urgent and the older go
// first.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/flow/latency.h"
#include "core/flow/speedometer.h"
#include "core/flow/window.h"
#include "wire/message.pb.h"

namespace shardkeep {

class Throttle {
 public:
  enum class Direction : uint8_t { kIn, kOut };

  class Consumer {
   public:
    virtual ~Consumer() = default;
    // Sets one piece going, or returns false if it has none now. It must not end anything.
    virtual bool pull() = 0;
  };

  // A consumer's place in the order.
  struct Ticket {
    wire::Priority priority;
    Time waiting_since;
    uint64_t number;
    auto operator<=>(const Ticket&) const = default;
  };

  // A piece on its way. Each ends in exactly one `on_arrived` or `on_given_up`.
  struct Flight {
    wire::Priority priority = wire::PACED;
    size_t bytes = 0;
    Time asked{};
    uint64_t arrived_before_bytes = 0;
  };

  Throttle(Runtime& runtime, Direction direction);

  Ticket ticket(wire::Priority priority, std::optional<Time> waiting_since = {}) {
    return {priority, waiting_since.value_or(runtime_.clock.now()), next_ticket_++};
  }
  // It will be pulled from, as room allows, until it wants no more or withdraws.
  void want(Ticket ticket, Consumer& consumer);
  void withdraw(Ticket ticket);

  // For consumers that wait for a swamped peer. When it has room they all want again, so that the
  // most urgent gets it, and not whichever looks first.
  void park(Ticket ticket, Consumer& consumer) { parked_.emplace(ticket, &consumer); }
  void unpark_all();

  // Small on slow links, so that queues stay short; large on fast ones, to save CPU.
  size_t piece_bytes(wire::Priority priority) const;

  Flight on_asked(wire::Priority priority, size_t bytes);
  // `contended` is the holder's word that it serves a more urgent stream too.
  void on_arrived(const Flight& flight, size_t backlog_bytes = 0, bool contended = false);
  void on_given_up(const Flight& flight);

  double peak_bytes_per_s() const { return path_.peak_bytes_per_s; }
  double speed() const { return path_.speed; }
  Duration own_delay() const { return path_.own_delay; }
  const Latency& latency(wire::Priority priority) const { return flow(priority).latency; }
  // More has arrived since it left than is still due. If not, the delay is our own link's.
  bool is_overtaken(const Flight& flight) const;
  // Hedges are paid for out of what has arrived, so they cannot feed an overload.
  bool spend_on_hedge(size_t bytes);

 private:
  struct Flow {
    Window window;
    size_t due_bytes = 0;
    Time gives_way_until = Time::min();
    Time resting_until = Time::min();
    Latency latency{20ms};
  };

  size_t index_of(wire::Priority priority) const;
  Flow& flow(wire::Priority priority) { return flows_[index_of(priority)]; }
  const Flow& flow(wire::Priority priority) const { return flows_[index_of(priority)]; }
  void learn_path(const Flight& flight, Duration latency);
  bool has_room(wire::Priority priority) const;
  void pump_soon();
  void pump();

  Runtime& runtime_;
  std::vector<Flow> flows_;
  Path path_;
  Speedometer speedometer_;
  Time busy_since_{};  // Or since the last arrival, if that was later.
  uint64_t arrived_bytes_ = 0;
  size_t hedge_budget_bytes_;
  uint64_t next_ticket_ = 0;
  std::map<Ticket, Consumer*> wanting_;
  std::map<Ticket, Consumer*> parked_;
  Pending pump_;
  Pending rest_;
};

}  // namespace shardkeep

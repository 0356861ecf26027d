// Drives one session of the workload in one process, real or simulated. It creates or resumes the
// session, runs its traffic, and stops when another process takes over.
//
// A session with a `lifetime` is deleted from time to time, and created again, empty, under a new
// name. Each of these is a generation.
#pragma once

#include <list>

#include "traffic.h"

namespace shardkeep::load {

// Its timers refer to it, so it must last as long as the backend runs them.
class SessionDriver {
 public:
  SessionDriver(Backend& backend, SessionPlan plan) : backend_(backend), plan_(std::move(plan)) {}

  // Creates the session and fills it. Throws from the event loop if that fails.
  void preload(std::function<void()> done);
  // In place of preload(), for a session that has been filled by other means.
  void adopt(std::unique_ptr<OwnedSession> session);
  // Starts the traffic of a preloaded session, at the start of the timed part.
  void start();
  // Takes the session over, reads it, and then starts its traffic.
  void resume(Time due, bool read_all);

  // Another process has the session now. A zombie keeps calling until it is fenced, but it no
  // longer deletes or creates the session, which would disturb the new owner.
  void depose(bool zombie);
  bool is_deposed() const { return deposed_; }
  bool is_finished() const;

  // Null before the session has been opened, and between two generations.
  const Owner* current_owner() const;

 private:
  using Done = Owner::Done;

  struct Generation {
    Generation(Backend& backend, const SessionPlan& plan, std::unique_ptr<OwnedSession> session,
               size_t number)
        : number(number),
          owner(std::move(session)),
          traffic(backend, plan, owner, plan.seed + number) {}
    const size_t number;
    Owner owner;
    Traffic traffic;
  };

  void create(Done done);
  void take_over(Done done);
  void retry(std::function<void()> attempt);

  void fill(std::vector<uint32_t> sizes, std::function<void()> done);
  void read_after_resume(Time due, bool read_all);
  void start_traffic(Time turns_from);
  void end_generation();
  void begin_generation();

  Owner& owner() { return generations_.back().owner; }

  Backend& backend_;
  const SessionPlan plan_;
  size_t generation_ = 0;
  std::list<Generation> generations_;  // Old ones stay, because their timers may still fire.
  std::function<void()> append_next_;  // Of the preload.
  bool deposed_ = false;
  bool stopped_ = false;
};

}  // namespace shardkeep::load

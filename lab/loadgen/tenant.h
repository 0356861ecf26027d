// One session's stay in this process: it arrives by being created or resumed, carries its load,
// is deleted and begun anew as its plan says, and leaves when told to.
#pragma once

#include <list>

#include "traffic.h"

namespace shardkeep::load {

// Its timers refer to it, so it must last as long as the event loop runs.
class Tenant {
 public:
  Tenant(Context& context, SessionPlan plan) : context_(context), plan_(std::move(plan)) {}

  // Creates the session and fills it. Throws from the event loop if that fails.
  void preload(std::function<void()> done);
  // Starts the load of a preloaded session with the timed part.
  void start();
  // Takes the session over, reads it, and then carries on its load.
  void resume(Time due, bool read_all);

  // Another process has the session now. A zombie keeps calling until it learns so, but no longer
  // deletes the session from under its heir.
  void depose(bool zombie);
  bool has_left() const;

 private:
  using Then = std::function<void(bool ok)>;

  // What belongs to one name of the session.
  struct Life {
    Life(Context& context, const SessionPlan& plan, Handle handle, size_t number)
        : owner(context, std::move(handle), plan.max_block_bytes),
          traffic(context, plan, owner, plan.seed + number) {}
    Owner owner;
    Traffic traffic;
  };

  void create(Then then);
  void take_over(Then then);
  void remove(size_t life, std::function<void()> then);
  void retry(std::function<void()> attempt);

  void fill_up(std::vector<uint32_t> sizes, std::function<void()> done);
  void warm_up(Time due, bool read_all);
  void carry_on(Time turns_from);
  void end_life();
  void begin_life();

  Owner& owner() { return lives_.back().owner; }

  Context& context_;
  const SessionPlan plan_;
  size_t life_ = 0;
  std::list<Life> lives_;
  std::function<void()> append_next_;  // Of the preload.
  bool deposed_ = false;
  bool stopped_ = false;
};

}  // namespace shardkeep::load

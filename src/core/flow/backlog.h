// Calls that wait for their turn in a flow. Until then they hold no buffer and send no message.
//
// They are served in order while the queue is short. Once it is long, the newest go first, as in
// Facebook's adaptive LIFO: in order, every call would be late until the whole backlog was gone.
// But a caller that asks again as soon as it is served is always the newest. A pool of such callers
// shows as a backlog that neither grows nor shrinks, and that is served in order again.
#pragma once

#include <boost/intrusive/list.hpp>
#include <optional>

#include "base/runtime.h"

namespace shardkeep {

// It must outlive its calls.
class Backlog {
 public:
  // It waits until its turn, and is in progress from then until it is destroyed.
  class Call : public boost::intrusive::list_base_hook<> {
   public:
    virtual ~Call();
    // It must not end anything.
    virtual void on_turn() = 0;

   protected:
    bool is_waiting() const { return is_linked(); }
    void leave_queue();

   private:
    friend class Backlog;
    boost::intrusive::list<Call>* queue_ = nullptr;
    Backlog* started_in_ = nullptr;
    Time since_;  // Of its wait, and then of its turn.
    Duration timeout_{};
  };

  Backlog(const Clock& clock, std::function<void()> on_call_ended)
      : clock_(clock), on_call_ended_(std::move(on_call_ended)) {}

  size_t size() const { return critical_.size() + bulk_.size(); }
  bool empty() const { return size() == 0; }
  // Whether a call that came at that time or later is waiting.
  bool has_call_since(Time time) const;
  // Whether calls are late, and new ones come at least as fast as they get their turns.
  bool is_falling_behind() const;
  // The same, unless it is only a pool of callers that ask again once they are served.
  bool is_growing() const { return !is_steady_ && is_falling_behind(); }
  size_t in_progress() const { return in_progress_; }

  // Each class has its own bound, so that bulk calls cannot crowd out critical ones.
  [[nodiscard]] bool add(Call& call, bool is_critical, Duration timeout);
  // There must be one.
  void start_next(Time now);

 private:
  using Queue = boost::intrusive::list<Call>;

  // The backlog is judged by its low points, because callers may ask for several blocks at once.
  struct Period {
    Time began{};
    size_t turns = 0;
    size_t fewest_calls = SIZE_MAX;
    std::optional<size_t> fewest_before;
  };

  void note_turn(const Call& oldest, Time now);
  static bool has_call_since(const Queue& queue, Time time);
  bool is_turn_of(const Call& oldest, Time now);
  bool can_end_in_time(const Call& call, Time now) const;
  Call& choose(Time now);

  const Clock& clock_;
  std::function<void()> on_call_ended_;
  Queue critical_;
  Queue bulk_;
  size_t in_progress_ = 0;
  size_t turns_ = 0;
  size_t excess_calls_ = 0;  // How many more have lately come than have begun.
  Duration usual_call_{};    // From its turn to its end.
  Period period_;
  bool is_steady_ = false;
  bool has_bulk_overtaken_ = false;  // It does so in every other turn at most.
};

}  // namespace shardkeep

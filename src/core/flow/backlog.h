// Calls that wait for their turn in a flow. Until then they hold no buffer and send no message.
//
// They are served in order while the queue moves. Once it stands, the newest go first, as in
// Facebook's adaptive LIFO: in order, every call would be late until the whole backlog was gone.
// But a caller that asks again as soon as it is served is always the newest. So a share of the
// turns goes to the call that has waited longest, whatever its class.
#pragma once

#include <boost/intrusive/list.hpp>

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
    Time since_;
  };

  explicit Backlog(std::function<void()> on_call_ended)
      : on_call_ended_(std::move(on_call_ended)) {}

  size_t size() const { return critical_.size() + bulk_.size(); }
  bool empty() const { return size() == 0; }
  // Whether even the call that is next has waited too long to be timely.
  bool is_all_late(Time now) const;
  size_t in_progress() const { return in_progress_; }

  // Each class has its own bound, so that bulk calls cannot crowd out critical ones.
  [[nodiscard]] bool add(Call& call, bool is_critical, Time now);
  // There must be one.
  void start_next(Time now);

 private:
  Call& choose(Time now);

  std::function<void()> on_call_ended_;
  boost::intrusive::list<Call> critical_;
  boost::intrusive::list<Call> bulk_;
  size_t in_progress_ = 0;
  size_t turns_ = 0;
};

}  // namespace shardkeep

// Has a process's resumes and opens take turns, so that thousands of them end one after another. If
// all began at once, each of their rounds would wait for that round of all the others.
//
// Only a few go on at a time, as long as they keep the thread busy. Whenever it has nothing else to
// do, one more begins. So neither long paths nor sessions with silent nodes hold up the rest.
#pragma once

#include <boost/intrusive/list.hpp>

#include "base/runtime.h"

namespace shardkeep {

class Turnstile {
 public:
  // A call's place in the line, and later its turn. Destroying it gives up either.
  class Place : public boost::intrusive::list_base_hook<> {
   public:
    Place(Turnstile& turnstile, std::function<void()> on_turn);
    Place(const Place&) = delete;
    ~Place();

    // If this is true from the start, `on_turn` never runs.
    bool has_turn() const { return !is_linked(); }

   private:
    friend class Turnstile;
    Turnstile& turnstile_;
    std::function<void()> on_turn_;
  };

  explicit Turnstile(Clock& clock) : clock_(clock) {}

 private:
  void plan_next_turn();
  void give_turn();

  Clock& clock_;
  boost::intrusive::list<Place> waiting_;
  size_t turns_ = 0;
  Pending next_;
};

}  // namespace shardkeep

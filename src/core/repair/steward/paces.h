// Limits on how soon and how often a steward rolls one session, or spreads it over the zones.
#pragma once

#include <optional>

#include "core/repair/tuning.h"

namespace shardkeep::repair {

// A pass that rolls runs no task, and if its roll fails it makes no swap either. So rolls that
// fail, or that lead to no better extent, must not take every pass.
class RollPace {
 public:
  bool may_roll() const { return in_a_row_ < kMaxRollsInARow; }
  void on_roll() { ++in_a_row_; }
  void on_other_work() { in_a_row_ = 0; }

  // When a roll that gives way to working sessions is due. The first time that is offered holds
  // until there is nothing left to do, so further passes cannot put it off.
  Time gentle_roll_at(Time offered) { return *(gentle_at_ = gentle_at_.value_or(offered)); }
  // A session gives way to those that lack fragments only once, so that it cannot starve.
  bool may_give_way() const { return !has_given_way_; }
  void on_given_way() { has_given_way_ = true; }
  void on_nothing_to_do() {
    gentle_at_.reset();
    has_given_way_ = false;
  }

 private:
  int in_a_row_ = 0;
  bool has_given_way_ = false;
  std::optional<Time> gentle_at_;
};

// The other zones may be full, and a roll may crowd a zone again, so further tries come ever later.
class SpreadPace {
 public:
  bool is_due(Time now) const { return next_try_ <= now; }
  Time next_try() const { return next_try_; }
  // A try that is due first gets its place among those of the steward's other sessions.
  bool has_a_place() const { return has_a_place_; }
  void set_place(Time time) {
    next_try_ = time;
    has_a_place_ = true;
  }
  void on_try(Time now) {
    next_try_ = now + kSpreadBackoff.delay(tries_++);
    has_a_place_ = false;
  }
  void on_needless() { *this = {}; }

 private:
  int tries_ = 0;
  bool has_a_place_ = false;
  Time next_try_ = Time::min();
};

}  // namespace shardkeep::repair

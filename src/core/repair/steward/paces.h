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
  void on_nothing_to_do() { gentle_at_.reset(); }

 private:
  int in_a_row_ = 0;
  std::optional<Time> gentle_at_;
};

// The other zones may be full, and a roll may crowd a zone again, so further tries come ever later.
class SpreadPace {
 public:
  bool is_due(Time now) const { return tries_ == 0 || next_try_ <= now; }
  Time next_try() const { return next_try_; }
  void on_try(Time now) { next_try_ = now + kSpreadBackoff.delay(tries_++); }
  void on_needless() { tries_ = 0; }

 private:
  int tries_ = 0;
  Time next_try_{};
};

}  // namespace shardkeep::repair

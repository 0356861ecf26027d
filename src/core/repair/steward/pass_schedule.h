// When a steward next visits a session. Every reason for a pass asks for one by some time, and the
// earliest wins. A pass that begins settles only the reasons that it covers, so none is missed.
#pragma once

#include <algorithm>
#include <optional>

#include "base/runtime.h"

namespace shardkeep::repair {

class PassSchedule {
 public:
  Time next_pass_at() const { return std::min(next_full_pass_at(), incremental_at_); }
  bool is_full_pass_due(Time now) const { return next_full_pass_at() <= now; }
  // Returns whether the pass is a full one, which lists everything. An incremental pass lists only
  // the cursor's scope, which lets it keep up with a writer.
  bool begin_pass(Time now);

  void pass_by(Time time) { incremental_at_ = std::min(incremental_at_, time); }
  void full_pass_by(Time time) { full_at_ = std::min(full_at_, time); }

  // An incremental pass follows a write soon, and a full one once the writes have stopped.
  void on_write(Time now);
  // A write that needs no pass only puts off the full one that earlier writes have asked for.
  void on_write_with_receipt(Time now);
  bool awaits_incremental_pass() const { return incremental_at_ != Time::max(); }
  bool is_being_written() const { return quiet_at_ != Time::max(); }

  // The routine pass finds what no hint has reported, and evens out memory. It stays due until the
  // next one is set.
  void set_routine_pass(Time time) { routine_at_ = time; }
  void routine_pass_by(Time time) { routine_at_ = std::min(routine_at_, time); }
  bool is_routine_due(Time time) const { return routine_at_ <= time; }
  bool is_more_than_routine_due(Time time) const {
    return std::min({incremental_at_, full_at_, quiet_at_}) <= time;
  }

  // After a failure, work waits for the session's turn, to spread the load on etcd
  // (catalog_backlog.h). The turn is kept until a pass that began after it finds nothing to do.
  void take_turn_by(Time time, Time now);
  Time turn() const { return turn_.value_or(Time::min()); }
  void on_nothing_to_do(Time pass_began);
  // A turn that comes while the machine is busy is put off, once, so that repair goes at a fraction
  // of its pace for as long as it delays other work.
  void put_off_turn_if_busy(Runtime& runtime);

  // Passes that make no progress follow each other ever more slowly. A setback is an obstacle that
  // a quick retry cannot help.
  void retry(Time now, Random& random);
  void on_progress() { retries_ = 0; }
  void on_setback();
  bool is_retrying() const { return retries_ > 0; }
  bool has_setback() const;

 private:
  Time next_full_pass_at() const { return std::min({full_at_, quiet_at_, routine_at_}); }

  Time incremental_at_ = Time::max();
  Time full_at_ = Time::max();
  Time quiet_at_ = Time::max();
  Time routine_at_ = Time::max();
  std::optional<Time> turn_;
  std::optional<Time> turn_if_busy_;
  int retries_ = 0;
};

}  // namespace shardkeep::repair

#include "core/repair/steward/pass_schedule.h"

#include "core/repair/tuning.h"

namespace shardkeep::repair {

bool PassSchedule::begin_pass(Time now) {
  const bool is_full = is_full_pass_due(now);
  if (is_full) full_at_ = Time::max();
  if (quiet_at_ <= now) quiet_at_ = Time::max();
  incremental_at_ = Time::max();
  return is_full;
}

void PassSchedule::on_write(Time now) {
  quiet_at_ = now + kQuietAfter;
  pass_by(now + kScanAfterWrite);
}

void PassSchedule::on_write_with_receipt(Time now) {
  if (is_being_written()) quiet_at_ = now + kQuietAfter;
}

void PassSchedule::take_turn_by(Time time, Time now) {
  const Time if_busy = now + kSlowdownWhenBusy * (time - now);
  turn_if_busy_ = turn_ ? std::min(turn_if_busy_.value_or(*turn_), if_busy) : if_busy;
  turn_ = std::min(turn_.value_or(time), time);
}

void PassSchedule::put_off_turn_if_busy(Runtime& runtime) {
  Clock& clock = runtime.clock;
  if (!turn_if_busy_ || turn() > clock.now()) return;
  const Time later = *std::exchange(turn_if_busy_, std::nullopt);
  if (later <= clock.now() || !clock.is_machine_busy()) return;
  runtime.counters.add("repair.turns_put_off");
  turn_ = full_at_ = later;
}

void PassSchedule::on_nothing_to_do(Time pass_began) {
  if (turn() <= pass_began) turn_.reset();
}

void PassSchedule::retry(Time now, Random& random) {
  full_pass_by(now + random.around(kPassBackoff.delay(retries_++)));
}

void PassSchedule::on_setback() { retries_ = std::max(retries_, kPassesAfterSetback); }

bool PassSchedule::has_setback() const { return retries_ >= kPassesAfterSetback; }

}  // namespace shardkeep::repair

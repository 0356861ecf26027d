#include "core/repair/steward/pass_schedule.h"

#include "core/repair/tuning.h"

namespace shardkeep::repair {

bool PassSchedule::begin_pass(Time now) {
  const bool is_full = next_full_pass_at() <= now;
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

void PassSchedule::on_nothing_to_do(Time pass_began) {
  if (turn() <= pass_began) turn_.reset();
}

void PassSchedule::retry(Time now, Random& random) {
  full_pass_by(now + random.around(kPassBackoff.delay(retries_++)));
}

void PassSchedule::on_setback() { retries_ = std::max(retries_, kPassesAfterSetback); }

bool PassSchedule::has_setback() const { return retries_ >= kPassesAfterSetback; }

}  // namespace shardkeep::repair

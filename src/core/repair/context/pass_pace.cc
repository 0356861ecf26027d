#include "core/repair/context/pass_pace.h"

#include <algorithm>
#include <cmath>

#include "core/repair/tuning.h"
#include "wire/extent.h"

namespace shardkeep::repair {

void PassPace::pay_for(const wire::Manifest& manifest, double rounds, bool is_urgent) {
  if (is_unpaced()) return;
  const Time now = clock_.now();
  int percent = kPassPercent;
  if (!is_urgent && client_seen_at_ > now - kClientRememberedFor)
    percent = kPassPercentBesideClients;
  if (clock_.is_machine_busy())
    percent = is_urgent ? kPassPercentBesideClients : kPassPercentIfBusy;
  if (membership_.settings().repair().paused()) percent = kPassPercentIfPaused;
  const auto requests = static_cast<int>(std::ceil(rounds * open_extent(manifest).slots_size()));
  Duration cost = requests * kTimeForARequest * 100 / percent;
  if (!is_urgent && may_give_way()) {
    cost = requests * kTimeForARequest * 100 / kPassPercentBesideResumes;
    rests_made_up_at_ = std::max(rests_made_up_at_, now) + kGivesWayOneIn * cost;
  }
  paid_until_ = std::max(paid_until_, now) + cost;
}

// Where many nodes share a machine, their shares of a thread can add up to all of its cores.
bool PassPace::may_give_way() {
  const Time now = clock_.now();
  return resume_seen_at_ > now - kResumeRememberedFor && clock_.core_share() < kCrowdedCoreShare &&
         rests_made_up_at_ < now + (kGivesWayOneIn - 1) * kLongestGivingWay;
}

Time PassPace::next_pass_at() const { return paid_until_ - kPassDebtAllowed; }

void PassPace::set_damaged_waiting(bool are_waiting) {
  are_damaged_waiting_ = are_waiting;
  if (are_waiting) on_wait();
}

Time PassPace::book_tidying() {
  const Time now = clock_.now();
  if (is_unpaced()) return now;
  tidied_until_ = std::max(tidied_until_, now - kTidyingBurst * kTidyingGap) + kTidyingGap;
  return std::max(tidied_until_, now);
}

}  // namespace shardkeep::repair

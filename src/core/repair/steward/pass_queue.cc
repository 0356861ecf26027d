#include "core/repair/steward/pass_queue.h"

#include "base/check.h"
#include "core/repair/tuning.h"

namespace shardkeep::repair {

void PassQueue::wait_until(std::string_view session, Time at) {
  remove(session);
  places_[session] = {at, std::nullopt};
  waiting_.emplace(at, session);
}

void PassQueue::make_due(std::string_view session, Time since, int rank) {
  remove(session);
  places_[session] = {since, rank};
  due_by_age_.emplace(since, session);
  due_by_rank_.emplace(rank, since, session);
}

void PassQueue::remove(std::string_view session) {
  const auto found = places_.find(session);
  if (found == places_.end()) return;
  const Place place = found->second;
  places_.erase(found);
  if (!place.rank) return void(waiting_.erase({place.at, session}));
  due_by_age_.erase({place.at, session});
  due_by_rank_.erase({*place.rank, place.at, session});
}

std::optional<std::string_view> PassQueue::take_due() {
  check(due_by_rank_.size() == due_by_age_.size() &&
            places_.size() == waiting_.size() + due_by_age_.size(),
        "each session waits or is due, and none is forgotten");
  if (due_by_age_.empty()) return std::nullopt;
  const std::string_view oldest = due_by_age_.begin()->second;
  const std::string_view next =
      overtaken_ < kMaxPassesOvertaking ? std::get<2>(*due_by_rank_.begin()) : oldest;
  overtaken_ = next == oldest ? 0 : overtaken_ + 1;
  remove(next);
  return next;
}

}  // namespace shardkeep::repair

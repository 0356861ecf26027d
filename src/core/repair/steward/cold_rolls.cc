#include "core/repair/steward/cold_rolls.h"

#include "core/repair/context/stewardship.h"
#include "core/repair/tuning.h"

namespace shardkeep::repair {

Duration cold_roll_gap(const Membership& membership) {
  return kColdRollGapPerMember * std::max<int64_t>(std::ssize(membership.member_list()), 1);
}

ColdRolls::ColdRolls(RepairContext& ctx, std::function<bool()> has_other_work,
                     std::function<void(std::string_view)> give_turn)
    : ctx_(ctx), has_other_work_(std::move(has_other_work)), give_turn_(std::move(give_turn)) {}

void ColdRolls::consider(std::string_view session, const wire::Extent& open) {
  const Votes votes = votes_by_kind(open, ctx_.membership);
  if (votes.cold == 0) return remove(session);
  const auto [entry, is_new] = waiting_.try_emplace(session);
  Place to = entry->second;
  if (is_new) to.not_before = ctx_.now() + kColdRollsBeginAfter;
  to.lacks_a_vote = votes.all() < open.slots_size();
  move(entry->first, entry->second, to);
}

void ColdRolls::remove(std::string_view session) {
  const auto entry = waiting_.find(session);
  if (entry == waiting_.end()) return;
  line_of(entry->second).erase({entry->second.not_before, session});
  waiting_.erase(entry);
}

void ColdRolls::hurry(std::string_view session) {
  const auto entry = waiting_.find(session);
  if (entry == waiting_.end() || entry->second.is_in_use) return;
  Place to = entry->second;
  to.is_in_use = true;
  move(entry->first, entry->second, to);
}

void ColdRolls::move(std::string_view session, Place& place, Place to) {
  line_of(place).erase({place.not_before, session});
  place = to;
  line_of(place).emplace(place.not_before, session);
  wake_by(place.not_before);
}

void ColdRolls::wake_by(Time time) {
  time = std::max({time, next_turn_, ctx_.now()});
  if (time >= wake_at_) return;
  wake_at_ = time;
  timer_ = ctx_.runtime.clock.after(time - ctx_.now(), [this] { wake(); });
}

void ColdRolls::wake() {
  wake_at_ = Time::max();
  const Time now = ctx_.now();
  next_turn_ = now + ctx_.runtime.random.around(cold_roll_gap(ctx_.membership));
  const auto is_due = [now](const Line& line) {
    return !line.empty() && line.begin()->first <= now;
  };
  const auto due = std::ranges::find_if(lines_, is_due);
  if (ctx_.settings().paused() || !ctx_.health.has_racks_for_an_extent(/*may_crowd_a_zone=*/true)) {
    next_turn_ = std::max(next_turn_, now + kColdRollsBeginAfter);
  } else if (due != lines_.end() && (&*due != &lines_.back() || !has_other_work_())) {
    const std::string_view session = due->begin()->second;
    Place& place = waiting_.at(session);
    Place to = place;
    to.not_before = now + kColdRollBackoff.delay(to.turns++);
    move(session, place, to);
    give_turn_(session);
  }
  for (const Line& line : lines_) {
    if (!line.empty()) wake_by(line.begin()->first);
  }
}

}  // namespace shardkeep::repair

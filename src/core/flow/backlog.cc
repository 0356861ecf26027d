#include "core/flow/backlog.h"

#include <algorithm>

#include "core/flow/tuning.h"

namespace shardkeep {

Backlog::Call::~Call() {
  leave_queue();
  if (!started_in_) return;
  Backlog& backlog = *started_in_;
  --backlog.in_progress_;
  backlog.usual_call_ += (backlog.clock_.now() - since_ - backlog.usual_call_) / 8;
  backlog.on_call_ended_();
}

void Backlog::Call::leave_queue() {
  if (is_linked()) queue_->erase(queue_->iterator_to(*this));
}

bool Backlog::add(Call& call, bool is_critical, Duration timeout) {
  call.queue_ = is_critical ? &critical_ : &bulk_;
  if (call.queue_->size() == flow::kMaxWaitingCalls) return false;
  call.since_ = clock_.now();
  call.timeout_ = timeout;
  call.queue_->push_back(call);
  excess_calls_ = std::min({excess_calls_ + 1, size(), 2 * flow::kLeastTurnsOfTrend});
  return true;
}

bool Backlog::has_call_since(Time time) const {
  return has_call_since(critical_, time) || has_call_since(bulk_, time);
}

bool Backlog::is_falling_behind() const {
  const Time now = clock_.now();
  const auto is_late = [now](const Queue& queue) {
    return !queue.empty() && now - queue.front().since_ > flow::kLongestQueueing;
  };
  return (is_late(critical_) || is_late(bulk_)) && has_call_since(now - flow::kStarvingAfter) &&
         excess_calls_ >= std::min(size(), flow::kLeastTurnsOfTrend);
}

bool Backlog::has_call_since(const Queue& queue, Time time) {
  return !queue.empty() && queue.back().since_ >= time;
}

// New calls go first so that they are timely while the backlog grows, or until it is gone. If it
// does neither, the old calls would never be served. In order they all are, if the turns suffice.
void Backlog::note_turn(const Call& oldest, Time now) {
  if (now - oldest.since_ <= flow::kLongestQueueing) {
    period_ = {.began = now};
    is_steady_ = false;
    return;
  }
  const size_t fewest = period_.fewest_calls =
      std::min(period_.fewest_calls, size() + in_progress_);
  const Duration took = now - period_.began;
  if (++period_.turns < flow::kLeastTurnsOfTrend || took < flow::kLeastTimeOfTrend) return;
  if (const std::optional<size_t> before = period_.fewest_before) {
    const size_t change = std::max(fewest, *before) - std::min(fewest, *before);
    const Duration round =
        took / static_cast<int64_t>(period_.turns) * static_cast<int64_t>(size());
    // One period measures the round only roughly, so that gets the benefit of the doubt.
    is_steady_ =
        change * flow::kTurnsPerSteadyChange <= period_.turns && round / 5 * 4 < oldest.timeout_;
  }
  period_ = {.began = now, .fewest_before = fewest};
}

// A call that times out after its turn has wasted it.
bool Backlog::can_end_in_time(const Call& call, Time now) const {
  return now - call.since_ + 2 * usual_call_ < call.timeout_;
}

bool Backlog::is_turn_of(const Call& oldest, Time now) {
  const Duration waited = now - oldest.since_;
  if (waited <= flow::kStarvingAfter || !can_end_in_time(oldest, now)) return false;
  // The shares are reversed where the usual one may not get bulk calls past a pool of critical
  // ones.
  const bool needs_more = is_steady_ && waited > oldest.timeout_ / flow::kTimeoutOverLongWait;
  return (++turns_ % flow::kTurnsPerStarvingCall == 0) != needs_more;
}

Backlog::Call& Backlog::choose(Time now) {
  Queue& queue = critical_.empty() ? bulk_ : critical_;
  const bool is_bulk_older = !bulk_.empty() && bulk_.front().since_ < queue.front().since_;
  Call& oldest = is_bulk_older ? bulk_.front() : queue.front();
  note_turn(oldest, now);
  if (is_turn_of(oldest, now)) return oldest;
  if (!is_steady_) {
    if (now - queue.front().since_ <= flow::kLongestQueueing) return queue.front();
    const Time lately = now - flow::kStarvingAfter;
    if (has_call_since(queue, lately)) return queue.back();
    // The critical calls that an overload has left would otherwise make every new bulk call late.
    has_bulk_overtaken_ = !has_bulk_overtaken_ && has_call_since(bulk_, lately);
    if (has_bulk_overtaken_) return bulk_.back();
  }
  return can_end_in_time(queue.front(), now) ? queue.front() : queue.back();
}

void Backlog::start_next(Time now) {
  Call& next = choose(now);
  next.leave_queue();
  next.started_in_ = this;
  next.since_ = now;
  ++in_progress_;
  const bool counts_twice = !is_steady_ && period_.turns % flow::kTurnsPerSpareCall == 0;
  excess_calls_ -= std::min<size_t>(excess_calls_, counts_twice ? 2 : 1);
  next.on_turn();
}

}  // namespace shardkeep

#include "core/flow/backlog.h"

#include "core/flow/tuning.h"

namespace shardkeep {

Backlog::Call::~Call() {
  leave_queue();
  if (!started_in_) return;
  --started_in_->in_progress_;
  started_in_->on_call_ended_();
}

void Backlog::Call::leave_queue() {
  if (is_linked()) queue_->erase(queue_->iterator_to(*this));
}

bool Backlog::add(Call& call, bool is_critical, Time now) {
  call.queue_ = is_critical ? &critical_ : &bulk_;
  if (call.queue_->size() == flow::kMaxWaitingCalls) return false;
  call.since_ = now;
  call.queue_->push_back(call);
  return true;
}

bool Backlog::is_all_late(Time now) const {
  const auto& queue = critical_.empty() ? bulk_ : critical_;
  return !queue.empty() && now - queue.back().since_ > flow::kLongestQueueing;
}

Backlog::Call& Backlog::choose(Time now) {
  auto& queue = critical_.empty() ? bulk_ : critical_;
  const bool is_bulk_older = !bulk_.empty() && bulk_.front().since_ < queue.front().since_;
  Call& oldest = is_bulk_older ? bulk_.front() : queue.front();
  const bool is_starving = now - oldest.since_ > flow::kStarvingAfter;
  if (is_starving && ++turns_ % flow::kTurnsPerStarvingCall == 0) return oldest;
  return now - queue.front().since_ > flow::kLongestQueueing ? queue.back() : queue.front();
}

void Backlog::start_next(Time now) {
  Call& next = choose(now);
  next.leave_queue();
  next.started_in_ = this;
  ++in_progress_;
  next.on_turn();
}

}  // namespace shardkeep

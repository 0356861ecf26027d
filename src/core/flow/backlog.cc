#include "core/flow/backlog.h"

#include "core/flow/tuning.h"

namespace shardkeep {

Backlog::Call::~Call() {
  leave_queue();
  if (!has_started_) return;
  --backlog_->in_progress_;
  backlog_->on_call_ended_();
}

void Backlog::Call::leave_queue() {
  if (is_linked()) queue_->erase(queue_->iterator_to(*this));
}

void Backlog::Call::start() {
  leave_queue();
  has_started_ = true;
  ++backlog_->in_progress_;
  on_turn();
}

bool Backlog::Call::start_if_few_wait() {
  if (!is_waiting() || queue_->size() > flow::kFewWaitingCalls) return false;
  start();
  return true;
}

bool Backlog::add(Call& call, bool is_critical, Time now) {
  call.backlog_ = this;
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

void Backlog::start_next(Time now) {
  auto& queue = critical_.empty() ? bulk_ : critical_;
  Call& next = now - queue.front().since_ > flow::kLongestQueueing ? queue.back() : queue.front();
  next.start();
}

}  // namespace shardkeep

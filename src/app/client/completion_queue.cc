#include "app/client/completion_queue.h"

#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>

namespace shardkeep {

CompletionQueue::~CompletionQueue() {
  cancel_range(0, UINT64_MAX);
  std::unique_lock lock(mutex_);
  has_ended_.wait(lock, [this] { return running_.empty(); });
  for (const auto& [completion, entry] : ended_) {
    if (entry.series) entry.series->leave(entry.place, false);
  }
  close(descriptor);
}

CompletionQueue::Ticket CompletionQueue::begin(uint64_t tag,
                                               std::shared_ptr<QueuedWrites::Series> series) {
  const std::scoped_lock lock(mutex_);
  const uint64_t place = series ? series->enter() : 0;
  return running_.emplace(Ticket(tag, ++calls_made_), Entry{std::move(series), place}).first->first;
}

void CompletionQueue::attach(Ticket ticket, Call call) {
  const std::scoped_lock lock(mutex_);
  if (const auto found = running_.find(ticket); found != running_.end()) {
    std::swap(found->second.call, call);
  }
}

void CompletionQueue::end(Ticket ticket, const shardkeep_error& outcome) {
  const std::scoped_lock lock(mutex_);
  auto running = running_.extract(ticket);
  if (running.empty()) return;
  if (ended_.empty()) eventfd_write(descriptor, 1);
  ended_.emplace_back(shardkeep_completion{ticket.first, outcome}, std::move(running.mapped()));
  has_ended_.notify_all();
}

void CompletionQueue::cancel(uint64_t tag) { cancel_range(tag, tag); }

void CompletionQueue::cancel_range(uint64_t first_tag, uint64_t last_tag) {
  std::unique_lock lock(mutex_);
  const std::map<Ticket, Entry> chosen(running_.lower_bound({first_tag, 0}),
                                       running_.upper_bound({last_tag, UINT64_MAX}));
  lock.unlock();
  for (const auto& [ticket, entry] : chosen) entry.call.cancel();
}

size_t CompletionQueue::take(std::span<shardkeep_completion> into) {
  const std::scoped_lock lock(mutex_);
  const size_t count = std::min(into.size(), ended_.size());
  for (shardkeep_completion& taken : into.first(count)) {
    const auto& [completion, entry] = ended_.front();
    taken = completion;
    if (entry.series) entry.series->leave(entry.place, taken.outcome.code != SHARDKEEP_OK);
    ended_.pop_front();
  }
  eventfd_t cleared = 0;
  if (ended_.empty()) eventfd_read(descriptor, &cleared);
  return count;
}

}  // namespace shardkeep

// The calls of C that are in progress without a thread, and the ends that have yet to be taken.
#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <span>

#include "app/client/queued_writes.h"
#include "shardkeep.h"
#include "shardkeep/result.h"

namespace shardkeep {

// Any thread may use it.
class CompletionQueue {
 public:
  using Ticket = std::pair<uint64_t, uint64_t>;  // The caller's tag, and a number of our own.

  explicit CompletionQueue(int descriptor) : descriptor(descriptor) {}  // Takes an eventfd over.
  CompletionQueue(const CompletionQueue&) = delete;
  CompletionQueue& operator=(const CompletionQueue&) = delete;
  ~CompletionQueue();

  // Only a write has a `series`. A call may end before it has been attached. Only its first end
  // counts.
  Ticket begin(uint64_t tag, std::shared_ptr<QueuedWrites::Series> series);
  void attach(Ticket ticket, Call call);
  void end(Ticket ticket, const shardkeep_error& outcome);

  void cancel(uint64_t tag);
  size_t take(std::span<shardkeep_completion> into);

  const int descriptor;

 private:
  struct Entry {
    std::shared_ptr<QueuedWrites::Series> series;
    uint64_t place = 0;  // In the series.
    Call call = {};
  };

  void cancel_range(uint64_t first_tag, uint64_t last_tag);

  std::mutex mutex_;
  std::condition_variable has_ended_;
  uint64_t calls_made_ = 0;
  std::map<Ticket, Entry> running_;
  std::deque<std::pair<shardkeep_completion, Entry>> ended_;
};

}  // namespace shardkeep

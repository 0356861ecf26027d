// The pipeline of a handle's writes that end in a queue. Their caller learns of a failure only when
// it takes the completion, so every write that it starts until then must fail too.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <set>

#include "shardkeep/session.h"

namespace shardkeep {

class QueuedWrites {
 public:
  // Each write keeps its series until its completion has been taken.
  class Series {
   public:
    explicit Series(Pipeline pipeline) : pipeline(pipeline) {}

    uint64_t enter() {
      const std::scoped_lock lock(mutex_);
      untaken_.insert(++writes_);
      return writes_;
    }
    // A cancelled or refused write ends ahead of earlier ones, and tells nothing of their fate. So
    // only a failure with no untaken write before it ends the series.
    void leave(uint64_t place, bool took_a_failure) {
      const std::scoped_lock lock(mutex_);
      if (took_a_failure && place == *untaken_.begin()) is_over = true;
      untaken_.erase(place);
    }

    const Pipeline pipeline;
    std::atomic<bool> has_refusal = false;  // A write was refused before the pipeline saw it.
    std::atomic<bool> is_over = false;

   private:
    std::mutex mutex_;
    uint64_t writes_ = 0;
    std::set<uint64_t> untaken_;
  };

  std::shared_ptr<Series> join(const Session& handle) {
    const std::scoped_lock lock(mutex_);
    std::shared_ptr<Series> series = current_.lock();
    if (!series || series->is_over) current_ = series = std::make_shared<Series>(handle.pipeline());
    return series;
  }

 private:
  std::mutex mutex_;
  std::weak_ptr<Series> current_;
};

}  // namespace shardkeep

// The pipeline of a handle's writes that end in a queue. Their caller learns of a failure only when
// it takes the completion, so every write that it starts until then must fail too.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "shardkeep/session.h"

namespace shardkeep {

class QueuedWrites {
 public:
  // Each write keeps its series until its completion has been taken.
  struct Series {
    explicit Series(Pipeline pipeline) : pipeline(pipeline) {}
    const Pipeline pipeline;
    std::atomic<bool> has_refusal = false;  // A write was refused before the pipeline saw it.
    std::atomic<bool> is_over = false;      // The caller has taken a failure.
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

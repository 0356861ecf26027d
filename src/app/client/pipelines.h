// Where the pipelines of one handle's writes began.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <thread>

namespace shardkeep {

// A pipelined write continues the pipeline that its own thread began last. If it continued the
// handle's latest, another thread could begin one after a failure, and the write would leave a
// hole. Only a thread that has begun none, such as that of a callback, continues the latest.
class Pipelines {
 public:
  // How many failures had been reported when this write's pipeline began.
  uint64_t failures_before(bool pipelined, const std::atomic<uint64_t>& reported) {
    const std::lock_guard lock(mutex_);
    const std::thread::id thread = std::this_thread::get_id();
    if (!pipelined) return latest_ = by_thread_[thread] = reported;
    const auto own = by_thread_.find(thread);
    return own == by_thread_.end() ? latest_ : own->second;
  }

 private:
  std::mutex mutex_;
  std::map<std::thread::id, uint64_t> by_thread_;  // The system reuses the ids of ended threads.
  uint64_t latest_ = 0;
};

}  // namespace shardkeep

// Where the pipelines of one handle's writes began.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <thread>

namespace shardkeep {

// A pipelined write continues the pipeline that its own thread began last. If it continued the
// handle's latest, another thread could begin one after a failure, and the write would leave a
// hole. Only a thread that has begun none continues the latest. All callbacks share one thread, so
// a callback takes its pipeline from whoever made the call.
//
// A pipeline is named by how many failures had been reported when it began. This class takes a
// lock, so it must not be used in the child of a fork.
class Pipelines {
  struct Own {
    uint64_t thread = 0;  // The system reuses the ids of ended threads, but this number is unique.
    uint64_t pipeline = 0;
  };

 public:
  // While this lives, its thread is in that pipeline, or in one that it has begun meanwhile.
  class Visit {
   public:
    Visit(Pipelines& pipelines, uint64_t pipeline);
    Visit(const Visit&) = delete;
    Visit& operator=(const Visit&) = delete;
    ~Visit();

   private:
    Pipelines& pipelines_;
    Own before_;
  };

  // Both return the pipeline that this thread is in afterwards.
  uint64_t begin(const std::atomic<uint64_t>& failures_reported);
  uint64_t current();

 private:
  Own replace(Own own);

  std::mutex mutex_;
  std::map<std::thread::id, Own> by_thread_;
  uint64_t latest_ = 0;
};

}  // namespace shardkeep

// Extra threads for streams on links that are faster than one core can copy and checksum.
//
// They start when a stream first reaches that rate, and handle only gathers that go well. One that
// meets any trouble is repeated on the client's own thread, which knows the peers' health and
// decides whether a block is lost.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <thread>
#include <vector>

#include "core/session/context.h"
#include "io/net/event_loop.h"

namespace shardkeep {

// All methods must be called on the client's own thread.
class ReadWorkerPool : public Fetcher {
 public:
  using MakeLoop = std::function<std::unique_ptr<EventLoop>()>;

  struct Options {
    size_t workers = std::thread::hardware_concurrency() >= 4 ? 2 : 0;
    double fast_bytes_per_s = 1e9;
    size_t least_backlog_bytes = 64 * kMiB;
  };

  ReadWorkerPool(EventLoop& home, Context& context, MakeLoop make_loop, Options options);
  ~ReadWorkerPool() override;

  Pending fetch(GatherPlan plan, Callback<Ok> done) override;
  void add_counters_to(std::map<std::string, uint64_t>& sums);

 private:
  class Worker;
  class Task;

  Worker* choose_worker(const GatherPlan& plan);

  EventLoop& home_;
  Context& context_;
  MakeLoop make_loop_;
  const Options options_;
  std::vector<std::unique_ptr<Worker>> workers_;
  size_t turn_ = 0;
};

}  // namespace shardkeep

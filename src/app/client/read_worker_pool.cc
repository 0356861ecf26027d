#include "app/client/read_worker_pool.h"

#include <future>
#include <thread>

namespace shardkeep {
namespace {

// A smaller block is read on the client's own thread, because handing it over would cost too much.
constexpr size_t kSmallestBlockBytes = 512 * kKiB;

}  // namespace

// A thread with connections of its own. It inherits the client thread's blocked signals, and never
// waits for that thread, so waiting for it cannot deadlock.
class ReadWorkerPool::Worker {
 public:
  explicit Worker(std::unique_ptr<EventLoop> loop)
      : loop_(std::move(loop)),
        peers_(loop_->runtime(), loop_->transport()),
        flows_(peers_),
        thread_([this] { loop_->run(); }) {}

  ~Worker() {
    loop_->stop();
    thread_.join();
  }

  // `report` runs on the worker's thread, once the worker has stopped using the plan's memory.
  void start(const void* task, GatherPlan plan, std::function<void(bool)> report) {
    loop_->post([this, task, plan = std::move(plan), report = std::move(report)]() mutable {
      const auto end = [this, task, report](bool ok) {
        gathers_.erase(task);
        report(ok);
      };
      plan.on_late = nullptr;  // It belongs to the client's thread.
      plan.on_short = [this, task, end] {
        gathers_[task].abort = loop_->runtime().clock.after({}, [this, end] {
          loop_->runtime().counters.add("crew.short");
          end(false);
        });
      };
      gathers_[task].work = gather(flows_.of(wire::RESUME_BULK), std::move(plan),
                                   [end](const Status& s) { end(s.ok()); });
    });
  }

  void cancel(const void* task) {
    wait_for([&] { gathers_.erase(task); });
  }

  void add_counters_to(std::map<std::string, uint64_t>& sums) {
    wait_for([&] {
      for (const auto& [name, value] : loop_->runtime().counters.values()) {
        sums[std::string(name)] += value;
      }
    });
  }

 private:
  struct Gather {
    Pending work;
    Pending abort;
  };

  void wait_for(const std::function<void()>& work) {
    const auto task = std::make_shared<std::packaged_task<void()>>(work);
    std::future<void> finished = task->get_future();
    loop_->post([task] { (*task)(); });
    finished.get();
  }

  std::unique_ptr<EventLoop> loop_;
  Peers peers_;
  Flows flows_;
  std::map<const void*, Gather> gathers_;
  std::thread thread_;
};

class ReadWorkerPool::Task : public Operation {
 public:
  Task(ReadWorkerPool& worker_pool, Worker& worker, GatherPlan plan, Callback<Ok> done)
      : context_(worker_pool.context_),
        worker_(&worker),
        plan_(std::move(plan)),
        done_(std::move(done)) {
    worker.start(this, plan_, [&home = worker_pool.home_, weak = std::weak_ptr(self_)](bool ok) {
      home.post([weak, ok] {
        if (const auto self = weak.lock()) (*self)->on_report(ok);
      });
    });
  }

  ~Task() override {
    if (worker_) worker_->cancel(this);
  }

 private:
  void on_report(bool ok) {
    worker_ = nullptr;
    if (ok) return finish(done_, Ok{});
    context_.runtime.counters.add("crew.handed_back");
    at_home_ = gather(context_.flows.of(plan_.priority), GatherPlan(plan_), std::move(done_));
  }

  Context& context_;
  Worker* worker_;
  GatherPlan plan_;
  Callback<Ok> done_;
  std::shared_ptr<Task*> self_ = std::make_shared<Task*>(this);
  Pending at_home_;
};

ReadWorkerPool::ReadWorkerPool(EventLoop& home, Context& context, MakeLoop make_loop,
                               Options options)
    : home_(home), context_(context), make_loop_(std::move(make_loop)), options_(options) {}

ReadWorkerPool::~ReadWorkerPool() = default;

// The client's own thread takes its share of the blocks, which keeps its estimate of the link's
// rate current.
ReadWorkerPool::Worker* ReadWorkerPool::choose_worker(const GatherPlan& plan) {
  if (plan.into.size() < kSmallestBlockBytes || plan.backlog_bytes < options_.least_backlog_bytes ||
      context_.flows.of(plan.priority).window().bytes_per_s() < options_.fast_bytes_per_s) {
    return nullptr;
  }
  while (workers_.size() < options_.workers)
    workers_.push_back(std::make_unique<Worker>(make_loop_()));
  const size_t turn = turn_++ % (workers_.size() + 1);
  return turn < workers_.size() ? workers_[turn].get() : nullptr;
}

Pending ReadWorkerPool::fetch(GatherPlan plan, Callback<Ok> done) {
  Worker* worker = choose_worker(plan);
  Flow& flow = context_.flows.of(plan.priority);
  if (!worker) return gather(flow, std::move(plan), std::move(done));
  context_.runtime.counters.add("crew.blocks");
  return std::make_unique<Task>(*this, *worker, std::move(plan), std::move(done));
}

void ReadWorkerPool::add_counters_to(std::map<std::string, uint64_t>& sums) {
  for (const auto& worker : workers_) worker->add_counters_to(sums);
}

}  // namespace shardkeep

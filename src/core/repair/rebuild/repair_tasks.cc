#include "core/repair/rebuild/repair_tasks.h"

#include "coding/reed_solomon.h"
#include "core/repair/context/questions.h"
#include "core/repair/tuning.h"

namespace shardkeep::repair {
namespace {

using Site = wire::Restore::Site;

size_t bytes_to_read(const RepairTask& task) {
  return task.request.restore().header().block().size();
}

uint64_t bytes_to_write(const RepairTask& task) {
  if (!task.request.has_restore()) return 0;
  const wire::Restore& restore = task.request.restore();
  return fragment_size(bytes_to_read(task), static_cast<int>(restore.k())) *
         (1 + restore.others_size());
}

// The node that had the task still lacks its fragment, and will fetch it from `reader`.
void pass_on(RepairTask& task, Site reader) {
  wire::Restore& restore = *task.request.mutable_restore();
  auto& others = *restore.mutable_others();
  const auto own = std::ranges::find(others, reader.slot(), &Site::slot);
  Site& former = own == others.end() ? *others.Add() : *own;
  former.set_slot(restore.slot());
  former.set_node(raw(task.node));
  restore.set_slot(reader.slot());
  task.node = NodeId{reader.node()};
}

class RunTasks : public Operation {
 public:
  RunTasks(RepairContext& ctx, TaskSource tasks, RepairTaskResults& results,
           std::function<void(uint64_t)> on_written, std::function<void()> done)
      : ctx_(ctx),
        tasks_(std::move(tasks)),
        results_(results),
        on_written_(std::move(on_written)),
        done_(std::move(done)),
        last_start_(ctx.now() + kStartTasksFor) {
    start_more();
  }

 private:
  void start_more() {
    while (calls_.size() < kTasksAtOnce) {
      std::optional<RepairTask> next = tasks_(failing_);
      if (!next) break;
      if (ctx_.now() > last_start_) {
        results_.has_left_some = true;
        break;
      }
      const size_t number = next_++;
      RepairTask& task = *next;
      const uint64_t bytes = bytes_to_write(task);  // A helper that takes it over writes nothing.
      if (const Site* reader = idler_reader(task)) pass_on(task, *reader);
      unread_bytes_[task.node] += bytes_to_read(task);
      calls_[number] = ask(ctx_, task.node, task.request,
                           task.request.has_restore() ? kRestoreTimeout : kAdoptTimeout,
                           [=, this, node = task.node, read = bytes_to_read(task)](auto& reply) {
                             calls_.erase(number);
                             unread_bytes_[node] -= read;
                             on_reply(node, bytes, reply);
                           });
    }
    if (!calls_.empty()) return;
    ending_ = ctx_.runtime.clock.after({}, [this] { finish(done_); });
  }

  // Chooses the node with the fewest bytes left to read. Reading the block is most of the work, and
  // any of its holders can do it. Choosing as late as possible lets all nodes finish together.
  // A handicapped node comes last, because it may not reach the others.
  const Site* idler_reader(const RepairTask& task) {
    const Site* best = nullptr;
    const auto cost_of = [&](NodeId node) {
      return std::pair(ctx_.health.is_handicapped(node), unread_bytes_[node]);
    };
    auto least = cost_of(task.node);
    const auto consider = [&](const Site& site) {
      const NodeId node{site.node()};
      if (cost_of(node) >= least || failing_.contains(node)) return;
      best = &site;
      least = cost_of(node);
    };
    for (const Site& site : task.request.restore().others()) consider(site);
    for (const Site& site : task.request.restore().sources()) {
      if (task.helpers[site.slot()]) consider(site);
    }
    return best;
  }

  void on_reply(NodeId node, uint64_t written_bytes, const wire::Reply& reply) {
    ++(reply.status() == wire::Reply::OK ? results_.done : results_.failed);
    if (reply.status() == wire::Reply::OK) on_written_(written_bytes);
    // Any failure but a lack of sources is likely to hit the node's other tasks too.
    if (reply.status() != wire::Reply::OK && reply.status() != wire::Reply::NO_FRAGMENT) {
      failing_.insert(node);
    }
    if (reply.status() == wire::Reply::FULL) on_full(node);
    for (const uint64_t other : reply.restored().full()) on_full(NodeId{other});
    start_more();
  }

  void on_full(NodeId node) {
    ctx_.health.ban(node);
    failing_.insert(node);
    results_.met_full_node = true;
  }

  RepairContext& ctx_;
  TaskSource tasks_;
  RepairTaskResults& results_;
  std::function<void(uint64_t)> on_written_;
  std::function<void()> done_;
  const Time last_start_;
  size_t next_ = 0;
  std::map<size_t, Pending> calls_;
  std::map<NodeId, size_t> unread_bytes_;  // Of the calls in flight.
  std::set<NodeId> failing_;
  Pending ending_;
};

}  // namespace

Pending run_tasks(RepairContext& ctx, TaskSource tasks, RepairTaskResults& results,
                  std::function<void(uint64_t)> on_written, std::function<void()> done) {
  return std::make_unique<RunTasks>(ctx, std::move(tasks), results, std::move(on_written),
                                    std::move(done));
}

}  // namespace shardkeep::repair

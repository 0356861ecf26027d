#include "core/repair/context/free_memory.h"

#include "core/repair/tuning.h"

namespace shardkeep::repair {
namespace {

class AskFreeMemory : public Operation {
 public:
  AskFreeMemory(RepairContext& ctx, const std::set<NodeId>& nodes,
                std::function<void(const FreeMemoryByNode&)> done)
      : clock_(ctx.runtime.clock), done_(std::move(done)) {
    wire::Request ping;
    ping.mutable_ping();
    for (const NodeId node : nodes) {
      calls_[node] = ctx.peer(node).call(ping, [this, node](const wire::Reply& reply) {
        if (reply.status() == wire::Reply::OK) {
          free_memory_[node] = {reply.free_bytes(), reply.largest_free_bytes()};
        }
        const auto finished = calls_.extract(node);
        if (calls_.empty()) end_after({});
      });
    }
    end_after(calls_.empty() ? Duration{} : kFreeMemoryTimeout);
  }

 private:
  void end_after(Duration delay) {
    timer_ = clock_.after(delay, [this] {
      calls_.clear();
      finish(done_, FreeMemoryByNode(std::move(free_memory_)));
    });
  }

  Clock& clock_;
  std::function<void(const FreeMemoryByNode&)> done_;
  FreeMemoryByNode free_memory_;
  std::map<NodeId, Pending> calls_;
  Pending timer_;
};

}  // namespace

Pending ask_free_memory(RepairContext& ctx, const std::set<NodeId>& nodes,
                        std::function<void(const FreeMemoryByNode&)> done) {
  return std::make_unique<AskFreeMemory>(ctx, nodes, std::move(done));
}

}  // namespace shardkeep::repair

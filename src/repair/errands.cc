#include "repair/errands.h"

#include "repair/rebuilder.h"
#include "wire/reply.h"

namespace shardkeep::repair {
namespace {

constexpr size_t kAtOnce = 12;
constexpr Duration kStartFor = 5s;
constexpr Duration kPatienceWithAdoption = 3s;

class RunErrands : public Operation {
 public:
  RunErrands(Workshop& shop, std::vector<Errand> errands, std::function<void(ErrandResults)> done)
      : shop_(shop),
        errands_(std::move(errands)),
        done_(std::move(done)),
        last_start_(shop.now() + kStartFor) {
    start_more();
  }

 private:
  struct Call {
    Pending call;
    Pending deadline;
  };

  void start_more() {
    while (next_ < errands_.size() && calls_.size() < kAtOnce && shop_.now() <= last_start_) {
      const size_t number = next_++;
      const auto& [node, request] = errands_[number];
      if (failing_.contains(node)) continue;
      const Duration patience =
          request.has_restore() ? Rebuilder::kLongestWait + 5s : kPatienceWithAdoption;
      calls_[number] = {
          shop_.peer(node).call(request, [=, this](auto& reply) { on_reply(number, reply); }),
          shop_.runtime.clock.after(
              patience, [=, this] { on_reply(number, reply_of(wire::Reply::UNREACHABLE)); })};
    }
    if (!calls_.empty()) return;
    ending_ = shop_.runtime.clock.after({}, [this] { finish(done_, results_); });
  }

  void on_reply(size_t number, const wire::Reply& reply) {
    const auto finished = calls_.extract(number);
    const NodeId node = errands_[number].node;
    ++(reply.status() == wire::Reply::OK ? results_.done : results_.failed);
    // Only a lack of sources says nothing about the node's other errands.
    if (reply.status() != wire::Reply::OK && reply.status() != wire::Reply::NO_FRAGMENT) {
      failing_.insert(node);
    }
    if (reply.status() == wire::Reply::FULL) on_full(node);
    for (const uint64_t other : reply.restored().full()) on_full(NodeId{other});
    start_more();
  }

  void on_full(NodeId node) {
    shop_.health.shun(node);
    results_.met_full_node = true;
  }

  Workshop& shop_;
  const std::vector<Errand> errands_;
  std::function<void(ErrandResults)> done_;
  const Time last_start_;
  size_t next_ = 0;
  std::map<size_t, Call> calls_;
  std::set<NodeId> failing_;
  ErrandResults results_;
  Pending ending_;
};

}  // namespace

Pending run_errands(Workshop& shop, std::vector<Errand> errands,
                    std::function<void(ErrandResults)> done) {
  return std::make_unique<RunErrands>(shop, std::move(errands), std::move(done));
}

}  // namespace shardkeep::repair

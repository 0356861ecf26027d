#include "core/repair/repair_tasks.h"

#include "core/repair/rebuilder.h"
#include "wire/reply.h"

namespace shardkeep::repair {
namespace {

constexpr size_t kAtOnce = 12;
// Help costs a few more messages.
constexpr size_t kBytesBeforeOthersHelp = kMiB;
constexpr Duration kStartFor = 5s;
constexpr Duration kPatienceWithAdoption = 3s;

using Site = wire::Restore::Site;

size_t bytes_to_read(const Errand& errand) {
  return errand.request.restore().header().block().size();
}

// The node that had the errand still lacks its fragment, and will fetch it from `reader`.
void pass_on(Errand& errand, Site reader) {
  wire::Restore& restore = *errand.request.mutable_restore();
  auto& others = *restore.mutable_others();
  const auto own = std::ranges::find(others, reader.slot(), &Site::slot);
  Site& former = own == others.end() ? *others.Add() : *own;
  former.set_slot(restore.slot());
  former.set_node(raw(errand.node));
  restore.set_slot(reader.slot());
  errand.node = NodeId{reader.node()};
}

class RunErrands : public Operation {
 public:
  RunErrands(Workshop& shop, Errands errands, std::function<void(ErrandResults)> done)
      : shop_(shop),
        errands_(std::move(errands)),
        done_(std::move(done)),
        last_start_(shop.now() + kStartFor) {
    start_more();
  }

 private:
  struct Call {
    NodeId node;
    size_t bytes_to_read;
    Pending call;
    Pending deadline;
  };

  void start_more() {
    while (calls_.size() < kAtOnce && shop_.now() <= last_start_) {
      std::optional<Errand> next = errands_(failing_);
      if (!next) break;
      const size_t number = next_++;
      Errand& errand = *next;
      if (const Site* reader = idler_reader(errand)) pass_on(errand, *reader);
      const auto& [node, request, helpers] = errand;
      unread_bytes_[node] += bytes_to_read(errand);
      const Duration patience =
          request.has_restore() ? Rebuilder::kLongestWait + 5s : kPatienceWithAdoption;
      calls_[number] = {
          node, bytes_to_read(errand),
          shop_.peer(node).call(request, [=, this](auto& reply) { on_reply(number, reply); }),
          shop_.runtime.clock.after(
              patience, [=, this] { on_reply(number, reply_of(wire::Reply::UNREACHABLE)); })};
    }
    if (!calls_.empty()) return;
    ending_ = shop_.runtime.clock.after({}, [this] { finish(done_, results_); });
  }

  // Reading the block is most of the work, and any of its holders can do it. Choosing only now
  // gives the most to the nodes that have the least else to do, so that all finish together.
  const Site* idler_reader(const Errand& errand) {
    const Site* best = nullptr;
    size_t least_bytes = unread_bytes_[errand.node];
    const auto consider = [&](const Site& site, size_t handicap_bytes) {
      const size_t bytes = unread_bytes_[NodeId{site.node()}] + handicap_bytes;
      if (bytes >= least_bytes || failing_.contains(NodeId{site.node()})) return;
      best = &site;
      least_bytes = bytes;
    };
    for (const Site& site : errand.request.restore().others()) consider(site, 0);
    for (const Site& site : errand.request.restore().sources()) {
      if (errand.helpers[site.slot()]) consider(site, kBytesBeforeOthersHelp);
    }
    return best;
  }

  void on_reply(size_t number, const wire::Reply& reply) {
    const auto finished = calls_.extract(number);
    const NodeId node = finished.mapped().node;
    unread_bytes_[node] -= finished.mapped().bytes_to_read;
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
    failing_.insert(node);
    results_.met_full_node = true;
  }

  Workshop& shop_;
  Errands errands_;
  std::function<void(ErrandResults)> done_;
  const Time last_start_;
  size_t next_ = 0;
  std::map<size_t, Call> calls_;
  std::map<NodeId, size_t> unread_bytes_;  // Of the calls that are out.
  std::set<NodeId> failing_;
  ErrandResults results_;
  Pending ending_;
};

}  // namespace

Pending run_errands(Workshop& shop, Errands errands, std::function<void(ErrandResults)> done) {
  return std::make_unique<RunErrands>(shop, std::move(errands), std::move(done));
}

}  // namespace shardkeep::repair

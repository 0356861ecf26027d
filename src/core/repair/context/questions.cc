#include "core/repair/context/questions.h"

#include "core/repair/tuning.h"
#include "wire/lineage.h"
#include "wire/reply.h"

namespace shardkeep::repair {
namespace {

class AskAll : public Operation {
 public:
  // The caller then sends that many requests.
  AskAll(Clock& clock, size_t questions, Duration timeout, std::function<void(const Replies&)> done)
      : replies_(questions, reply_of(wire::Reply::UNREACHABLE)),
        done_(std::move(done)),
        deadline_(clock.after(questions == 0 ? 0s : timeout, [this] { end(); })) {}

  void send(Peer& peer, const wire::Request& request) {
    calls_.push_back(peer.call(request, [this, i = calls_.size()](wire::Reply& reply) {
      replies_[i] = std::move(reply);
      if (++answered_ == replies_.size()) end();
    }));
  }

 private:
  void end() {
    calls_.clear();
    deadline_ = nullptr;
    finish(done_, Replies(std::move(replies_)));
  }

  Replies replies_;
  size_t answered_ = 0;
  std::function<void(const Replies&)> done_;
  Pending deadline_;
  std::vector<Pending> calls_;
};

}  // namespace

Pending ask_all(RepairContext& ctx, const Questions& questions, Duration timeout,
                std::function<void(const Replies&)> done) {
  auto all =
      std::make_unique<AskAll>(ctx.runtime.clock, questions.size(), timeout, std::move(done));
  for (const auto& [node, request] : questions) all->send(ctx.peer(node), request);
  return all;
}

Pending ask(RepairContext& ctx, NodeId node, const wire::Request& request, Duration timeout,
            std::function<void(const wire::Reply&)> done) {
  const auto on_replies = [done = std::move(done)](const Replies& replies) { done(replies[0]); };
  auto one = std::make_unique<AskAll>(ctx.runtime.clock, 1, timeout, on_replies);
  one->send(ctx.peer(node), request);
  return one;
}

Pending ask_free_memory(RepairContext& ctx, const std::set<NodeId>& nodes,
                        std::function<void(const FreeMemoryByNode&)> done) {
  Questions pings;
  for (const NodeId node : nodes) pings.emplace_back(node, wire::Request()).second.mutable_ping();
  return ask_all(ctx, pings, kFreeMemoryTimeout, [pings, done](const Replies& replies) {
    FreeMemoryByNode free_memory;
    for (size_t i = 0; i < pings.size(); ++i) {
      if (replies[i].status() != wire::Reply::OK) continue;
      free_memory[pings[i].first] = {replies[i].free_bytes(), replies[i].largest_free_bytes()};
    }
    done(free_memory);
  });
}

wire::Request adopt_request(const wire::Manifest& manifest, const wire::Extent& extent, int slot) {
  wire::Request request;
  wire::Agree& adopted = *request.mutable_adopt()->mutable_slot();
  adopted.set_extent(extent.id());
  adopted.set_slot(slot);
  adopted.set_session(manifest.name());
  adopted.set_session_id(manifest.id());
  adopted.set_position(extent.position());
  // After a rollback of etcd, the copies may be all that is left of the extent (R8).
  if (extent.mark().closed()) *request.mutable_adopt()->mutable_final_mark() = extent.mark();
  describe_copy(adopted, manifest, extent);
  return request;
}

}  // namespace shardkeep::repair

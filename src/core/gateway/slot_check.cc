#include "core/gateway/slot_check.h"

#include "wire/extent.h"

namespace shardkeep {
namespace {

class SlotCheck : public Operation {
 public:
  SlotCheck(Peers& peers, const Membership& membership, const wire::Extent& extent,
            std::function<void(bool)> done)
      : missing_(majority_of(extent)), done_(std::move(done)) {
    steps_.push_back(peers.runtime().clock.after(flow::kSilenceBeforeLost, [this] { end(false); }));
    for (int slot = 0; slot < extent.slots_size(); ++slot) {
      const KnownMember* peer = membership.find(NodeId{extent.slots(slot).holder().node()});
      if (!peer) continue;
      wire::Request request;
      *request.mutable_peek()->mutable_slot() = slot_ref(extent, slot);
      steps_.push_back(peers.at(peer->member().address()).call(request, [this](auto& reply) {
        if (reply.status() == wire::Reply::OK && --missing_ == 0) end(true);
      }));
    }
  }

 private:
  void end(bool held) {
    steps_.clear();
    finish(done_, held);
  }

  int missing_;
  std::function<void(bool)> done_;
  std::vector<Pending> steps_;
};

}  // namespace

Pending check_slots(Peers& peers, const Membership& membership, const wire::Extent& extent,
                    std::function<void(bool)> done) {
  return std::make_unique<SlotCheck>(peers, membership, extent, std::move(done));
}

}  // namespace shardkeep

#include "core/repair/detect/total_loss.h"

#include "core/repair/context/questions.h"
#include "core/repair/tuning.h"
#include "wire/extent.h"

namespace shardkeep::repair {
namespace {

// Checks the extents one at a time, the latest first.
class TotalLoss : public Operation {
 public:
  TotalLoss(RepairContext& ctx, ManifestRead read, std::function<void(bool)> done)
      : ctx_(ctx), read_(std::move(read)), done_(std::move(done)) {
    for (const wire::Extent& extent : read_.manifest->extents()) extents_.push_back(&extent);
    // The owner may have rolled to one of these without telling etcd (R6).
    for (const auto& successor : read_.manifest->successors()) extents_.push_back(&successor);
    step_ = ctx_.manifests.departures().catch_up_with(nodes_of(*read_.manifest), read_.changed_at,
                                                      [this] { ask_the_slots(); });
  }

 private:
  const wire::Extent& extent() const { return *extents_.back(); }

  void ask_the_slots() {
    unaccounted_.assign(extent().slots_size(), 0);
    questions_.clear();
    for (int slot = 0; slot < extent().slots_size(); ++slot) {
      const wire::Slot& named = extent().slots(slot);
      add_question(slot, NodeId{named.holder().node()});
      if (named.has_incoming()) add_question(slot, NodeId{named.incoming().node()});
      for (const wire::Holder& parked : named.parked()) add_question(slot, NodeId{parked.node()});
    }
    step_ = ask_all(ctx_, questions_, kTotalLossReplyTimeout, [this](auto& all) { judge(all); });
  }

  void add_question(int slot, NodeId node) {
    if (node == NodeId{}) return;  // The slot is vacant.
    if (ctx_.manifests.departures().has_left(node, read_.changed_at)) return;
    ++unaccounted_[slot];
    if (!ctx_.membership.is_up(node)) return;
    wire::Request request;
    *request.mutable_peek()->mutable_slot() = slot_ref(extent(), slot);
    request.mutable_peek()->mutable_slot()->clear_incarnation();  // No vote is wanted.
    questions_.emplace_back(node, request);
  }

  void judge(const Replies& replies) {
    for (size_t i = 0; i < replies.size(); ++i) {
      const auto& [node, request] = questions_[i];
      // Another node may be listening at that address by now.
      if (replies[i].status() == wire::Reply::NO_SLOT && replies[i].agreed().node() == raw(node)) {
        --unaccounted_[request.peek().slot().slot()];
      }
    }
    const auto left = std::ranges::count_if(unaccounted_, [](int nodes) { return nodes > 0; });
    const bool is_open = !extent().mark().closed();
    if (left >= extent().code().k() || (is_open && left >= majority_of(extent())))
      return finish(done_, false);
    extents_.pop_back();
    extents_.empty() ? finish(done_, true) : ask_the_slots();
  }

  RepairContext& ctx_;
  const ManifestRead read_;
  std::function<void(bool)> done_;
  std::vector<const wire::Extent*> extents_;  // Those not yet proven lost.
  std::vector<int> unaccounted_;              // By slot: how many of its nodes may still have it.
  Questions questions_;
  Pending step_;
};

}  // namespace

Pending prove_total_loss(RepairContext& ctx, ManifestRead read, std::function<void(bool)> done) {
  return std::make_unique<TotalLoss>(ctx, std::move(read), std::move(done));
}

}  // namespace shardkeep::repair

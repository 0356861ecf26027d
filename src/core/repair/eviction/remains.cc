#include "core/repair/eviction/remains.h"

#include <google/protobuf/util/message_differencer.h>

#include "core/repair/context/questions.h"
#include "core/repair/tuning.h"
#include "wire/extent.h"
#include "wire/reply.h"

namespace shardkeep::repair {
namespace {

class DeleteRemains : public Operation {
 public:
  DeleteRemains(RepairContext& ctx, ManifestRead read, std::function<void(const Status&)> done)
      : ctx_(ctx), read_(std::move(read)), done_(std::move(done)) {
    step_ = ctx_.manifests.departures().catch_up_with(nodes_of(*read_.manifest), read_.changed_at,
                                                      [this] { ask_the_slots(); });
  }

 private:
  void ask_the_slots() {
    add_questions(open_extent(*read_.manifest));
    // The owner may have rolled to one of these without telling etcd (R6).
    for (const wire::Extent& successor : read_.manifest->successors()) add_questions(successor);
    step_ = ask_all(ctx_, questions_, kTotalLossReplyTimeout, [this](auto& all) { judge(all); });
  }

  void add_questions(const wire::Extent& extent) {
    losses_to_prove_[extent.id()] = extent.slots_size() - majority_of(extent) + 1;
    blanks_to_prove_[extent.id()] = static_cast<int>(extent.code().tolerance()) + 1;
    for (int slot = 0; slot < extent.slots_size(); ++slot) {
      const NodeId node{extent.slots(slot).holder().node()};
      if (ctx_.manifests.departures().has_left(node, read_.changed_at)) {
        --losses_to_prove_[extent.id()];
        --blanks_to_prove_[extent.id()];
      }
      if (!ctx_.membership.is_up(node)) continue;
      wire::Request request;
      *request.mutable_peek()->mutable_slot() = slot_ref(extent, slot);
      request.mutable_peek()->mutable_slot()->set_session(read_.manifest->name());
      questions_.emplace_back(node, request);
    }
  }

  void judge(const Replies& replies) {
    for (size_t i = 0; i < replies.size(); ++i) {
      if (!says_gone(replies[i])) continue;
      const uint64_t extent = questions_[i].second.peek().slot().extent();
      --losses_to_prove_[extent];
      if (replies[i].vote_on_disk() == wire::Reply::NOT_ON_DISK) --blanks_to_prove_[extent];
    }
    for (const auto& [extent, losses] : losses_to_prove_) {
      if (losses > 0 || blanks_to_prove_[extent] > 0) return end(false);
    }
    const auto edit = [this](const wire::Manifest& latest) {
      const bool is_same =
          google::protobuf::util::MessageDifferencer::Equals(latest, *read_.manifest);
      return is_same ? Manifests::EditAction::kDelete : Manifests::EditAction::kLeave;
    };
    step_ = ctx_.manifests.update(
        read_.manifest->name(), SessionId{read_.manifest->id()}, edit, Urgency::kForeground,
        [this](const auto& outcome) { end(outcome && !outcome->now.manifest); });
  }

  void end(bool is_deleted) {
    finish(done_, Status(is_deleted ? Error{ErrorCode::kNotFound, "the session is deleted"}
                                    : Error{ErrorCode::kUnavailable, "it may not be lost"}));
  }

  RepairContext& ctx_;
  const ManifestRead read_;
  std::function<void(const Status&)> done_;
  std::map<uint64_t, int> losses_to_prove_;  // By extent.
  std::map<uint64_t, int>
      blanks_to_prove_;  // Losses that no disk makes up for, so that no revival can come.
  Questions questions_;
  Pending step_;
};

}  // namespace

Pending delete_remains(RepairContext& ctx, ManifestRead read,
                       std::function<void(const Status&)> done) {
  return std::make_unique<DeleteRemains>(ctx, std::move(read), std::move(done));
}

}  // namespace shardkeep::repair

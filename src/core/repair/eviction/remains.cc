#include "core/repair/eviction/remains.h"

#include <google/protobuf/util/message_differencer.h>

#include "core/repair/context/questions.h"
#include "core/repair/tuning.h"
#include "wire/extent.h"
#include "wire/fork.h"
#include "wire/quorum.h"
#include "wire/reply.h"

namespace shardkeep::repair {
namespace {

// What an extent may still have.
struct Left {
  Quorum quorum;
  Votes votes;
  int whole = 0;  // Votes, including those that only testify for an exact recovery (R27).
};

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
    Left& left = left_[extent.id()] = {
        .quorum = quorum_of(extent), .votes = {extent.slots_size()}, .whole = extent.slots_size()};
    for (int slot = 0; slot < extent.slots_size(); ++slot) {
      const NodeId node{extent.slots(slot).holder().node()};
      if (ctx_.manifests.departures().has_left(node, read_.changed_at)) {
        --left.votes.warm;
        --left.whole;
        continue;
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
      const wire::Reply& reply = replies[i];
      Left& left = left_.at(questions_[i].second.peek().slot().extent());
      if (says_gone(reply) || reply.is_cold()) --left.votes.warm;
      if (!says_gone(reply) && reply.is_cold()) ++left.votes.cold;
      if (says_gone(reply) && reply.vote_on_disk() == wire::Reply::NOT_ON_DISK) --left.whole;
    }
    for (const auto& [extent, left] : left_) {
      if (left.quorum.is_met_by(left.votes) || left.whole >= left.quorum.all_but_t())
        return end(false);
    }
    // An heir would get the name even if it has lapsed, so the replacement is settled first (R20).
    if (read_.manifest->heir() != 0) return end(false);
    const auto edit = [this](const wire::Manifest& latest) {
      const bool is_same =
          google::protobuf::util::MessageDifferencer::Equals(latest, *read_.manifest);
      return is_same ? Manifests::EditAction::kDelete : Manifests::EditAction::kLeave;
    };
    step_ = ctx_.manifests.update(
        read_.manifest->name(), SessionId{read_.manifest->id()}, edit, Urgency::kForeground,
        [this](const auto& outcome) {
          end(outcome && (!outcome->now.manifest || is_retired(*outcome->now.manifest)));
        });
  }

  void end(bool is_deleted) {
    finish(done_, Status(is_deleted ? Error{ErrorCode::kNotFound, "the session is deleted"}
                                    : Error{ErrorCode::kUnavailable, "it may not be lost"}));
  }

  RepairContext& ctx_;
  const ManifestRead read_;
  std::function<void(const Status&)> done_;
  std::map<uint64_t, Left> left_;  // By extent.
  Questions questions_;
  Pending step_;
};

}  // namespace

Pending delete_remains(RepairContext& ctx, ManifestRead read,
                       std::function<void(const Status&)> done) {
  return std::make_unique<DeleteRemains>(ctx, std::move(read), std::move(done));
}

}  // namespace shardkeep::repair

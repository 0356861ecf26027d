#include "core/repair/eviction/remains.h"

#include <google/protobuf/util/message_differencer.h>

#include "core/catalog/registrar.h"
#include "core/repair/context/questions.h"
#include "core/repair/tuning.h"
#include "wire/extent.h"

namespace shardkeep::repair {
namespace {

class DeleteRemains : public Operation {
 public:
  DeleteRemains(RepairContext& ctx, Catalog& catalog, KnownRecords& records, ManifestRead read,
                std::function<void(const Status&)> done)
      : ctx_(ctx),
        records_(records),
        read_(std::move(read)),
        members_version_(ctx.membership.member_list().members_version()),
        done_(std::move(done)) {
    const auto is_member = [&](NodeId node) { return ctx_.membership.find(node) != nullptr; };
    if (has_records() || std::ranges::all_of(nodes_of(*read_.manifest), is_member)) {
      ask_the_slots();
      return;
    }
    step_ = read_registered_nodes(catalog, ctx_.membership, [this](auto registered) {
      if (!registered) return end(false);
      records_ = {*std::move(registered), members_version_};
      ask_the_slots();
    });
  }

 private:
  // Records that are no older than the manifest include every member that it names.
  bool has_records() const {
    return records_.registered && records_.members_version == members_version_ &&
           records_.registered->as_of >= read_.changed_at;
  }

  bool has_left(NodeId node) const {
    return has_records() && !ctx_.membership.find(node) &&
           !records_.registered->nodes.contains(node);
  }

  void ask_the_slots() {
    add_questions(open_extent(*read_.manifest));
    // The owner may have rolled to one of these without telling etcd (R6).
    for (const wire::Extent& successor : read_.manifest->successors()) add_questions(successor);
    step_ = ask_all(ctx_, questions_, kTotalLossReplyTimeout, [this](auto& all) { judge(all); });
  }

  // A node that starts again registers, under its own name.
  std::vector<KvCondition> none_has_returned() const {
    std::vector<KvCondition> conditions;
    for (const auto& [name, known] : ctx_.membership.member_list().by_name()) {
      if (!gone_.contains(known.id())) continue;
      conditions.push_back(
          {member_key(name), KvCondition::Is::kBelow, known.rumour.registered_at() + 1});
    }
    return conditions;
  }

  void add_questions(const wire::Extent& extent) {
    losses_to_prove_[extent.id()] = extent.slots_size() - majority_of(extent) + 1;
    for (int slot = 0; slot < extent.slots_size(); ++slot) {
      const NodeId node{extent.slots(slot).holder().node()};
      if (has_left(node)) {
        gone_.insert(node);
        --losses_to_prove_[extent.id()];
      }
      if (!ctx_.membership.is_up(node)) continue;
      wire::Request request;
      *request.mutable_peek()->mutable_slot() = slot_ref(extent, slot);
      questions_.emplace_back(node, request);
    }
  }

  void judge(const Replies& replies) {
    for (size_t i = 0; i < replies.size(); ++i) {
      const wire::Reply::Status status = replies[i].status();
      if (status == wire::Reply::NO_SLOT || status == wire::Reply::WRONG_INCARNATION) {
        --losses_to_prove_[questions_[i].second.peek().slot().extent()];
      }
    }
    for (const auto& [extent, losses] : losses_to_prove_) {
      if (losses > 0) return end(false);
    }
    const auto edit = [this](const wire::Manifest& latest) {
      const bool is_same =
          google::protobuf::util::MessageDifferencer::Equals(latest, *read_.manifest) &&
          std::ranges::none_of(gone_, [&](NodeId node) { return ctx_.membership.find(node); });
      return is_same ? Manifests::EditAction::kDelete : Manifests::EditAction::kLeave;
    };
    step_ = ctx_.manifests.update(
        read_.manifest->name(), SessionId{read_.manifest->id()}, edit, Urgency::kForeground,
        [this](const auto& outcome) { end(outcome && !outcome->now.manifest); },
        none_has_returned());
  }

  void end(bool is_deleted) {
    finish(done_, Status(is_deleted ? Error{ErrorCode::kNotFound, "the session is deleted"}
                                    : Error{ErrorCode::kUnavailable, "it may not be lost"}));
  }

  RepairContext& ctx_;
  KnownRecords& records_;
  const ManifestRead read_;
  const uint64_t members_version_;
  std::function<void(const Status&)> done_;
  std::map<uint64_t, int> losses_to_prove_;  // By extent.
  std::set<NodeId> gone_;                    // Voters that are no members any more.
  Questions questions_;
  Pending step_;
};

}  // namespace

Pending delete_remains(RepairContext& ctx, Catalog& catalog, KnownRecords& records,
                       ManifestRead read, std::function<void(const Status&)> done) {
  return std::make_unique<DeleteRemains>(ctx, catalog, records, std::move(read), std::move(done));
}

}  // namespace shardkeep::repair

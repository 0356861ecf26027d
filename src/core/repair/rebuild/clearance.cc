#include "core/repair/rebuild/clearance.h"

#include <algorithm>

#include "core/manifests/announcer.h"
#include "core/paxos/mark.h"
#include "core/repair/context/questions.h"
#include "core/repair/context/steps.h"
#include "core/repair/rebuild/manifest_changes.h"
#include "core/repair/rebuild/notices.h"
#include "core/repair/tuning.h"

namespace shardkeep::repair {
namespace {

std::vector<NodeId> taken_out(const wire::Slot& before, const wire::Slot& after) {
  std::vector<NodeId> nodes;
  for (const wire::Holder* named : named_in(before)) {
    if (!names(after, NodeId{named->node()})) nodes.push_back(NodeId{named->node()});
  }
  return nodes;
}

// The proof for one extent.
struct Proof {
  const wire::Extent* extent = nullptr;
  std::set<std::pair<int, NodeId>> nodes;  // Those that are to go, with their slots.
  Leaving leaving;
  SlotMask refused;
  std::vector<RecordId> cleared;  // By step 1, in order.
};

// A listing on which a proof counts.
struct ProofListing {
  ExtentId extent{};
  int slot = 0;
  NodeId node{};
  uint64_t integrity = 0;
  auto operator<=>(const ProofListing&) const = default;
};

class GetClearance : public Operation {
 public:
  GetClearance(RepairContext& ctx, const wire::SessionView& view, const BlockTable& blocks,
               std::vector<SlotChange>& changes, std::set<NodeId> silent, bool is_end_lost,
               std::function<void(Clearance)> done)
      : ctx_(ctx),
        view_(view),
        gives_notice_(has_a_window(manifest_) && !is_end_lost),
        blocks_(blocks),
        changes_(changes),
        silent_(std::move(silent)),
        done_(std::move(done)) {
    std::set<NodeId> parked;
    for (const SlotChange& change : changes) {
      for (const wire::Holder& node : slot_of(change).parked()) parked.insert(NodeId{node.node()});
    }
    step_ = ctx.departures.is_behind(parked, revision_)
                ? ctx.departures.catch_up([this] { begin(); })
                : ctx.runtime.clock.after({}, [this] { begin(); });
  }

 private:
  void begin() {
    for (const SlotChange& change : changes_) {
      if (change.takes_out_a_node()) note(change);
    }
    next_ = proofs_.begin();
    if (!gives_notice_) return list_next_batch();
    step_ = give_notice(ctx_, view_, notice(), blocks_.size(), [this](bool is_given) {
      began_ = ctx_.now();
      if (is_given) return list_next_batch();
      for (auto& [id, proof] : proofs_) proof.refused.set();
      end();
    });
  }

  wire::Notice notice() const {
    wire::Notice notice;
    notice.set_revision(revision_);
    for (const SlotChange& change : changes_) {
      using Kind = SlotChange::Kind;
      const uint64_t slot = uint64_t{change.takes_out_a_node()} << change.slot;
      if (change.kind == Kind::kRetire) notice.set_retired(notice.retired() | slot);
      if (change.kind == Kind::kCancel) notice.set_cancelled(notice.cancelled() | slot);
      if (change.kind == Kind::kVacate) notice.set_vacated(notice.vacated() | slot);
    }
    return notice;
  }

  const wire::Slot& slot_of(const SlotChange& change) const {
    return find_extent(manifest_, change.extent)->slots(change.slot);
  }

  // A parked node that has left the cluster has nothing, so it makes room without a listing.
  void note(const SlotChange& change) {
    Proof& proof = proofs_[change.extent];
    proof.extent = find_extent(manifest_, change.extent);
    const wire::Slot before = unreversed(slot_of(change));
    wire::Slot after = before;
    end_move(after, change);
    for (const NodeId node : taken_out(before, after)) {
      proof.nodes.emplace(change.slot, node);
      if (raw(node) == before.holder().node()) {
        proof.leaving.holders.set(change.slot);
      } else if (raw(node) == before.incoming().node()) {
        proof.leaving.incoming.set(change.slot);
      } else if (!ctx_.departures.has_left(node, revision_)) {
        proof.leaving.parked.set(change.slot);
      }
    }
  }

  // A forged extent's headers are judged by the slots that answer, so all of those are asked.
  void list_next_batch() {
    if (next_ == proofs_.end()) {
      const Duration age = ctx_.now() - began_;
      return age > kConfirmAfter || has_excused_ ? confirm(age > kVerifyAgainAfter) : end();
    }
    InventoryScope scope;
    unasked_ = nodes_of(manifest_);
    for (uint64_t records = 0; next_ != proofs_.end(); ++next_) {
      const auto& [id, proof] = *next_;
      records += length_of(proof.extent->mark());
      if (scope.size() == kExtentsPerBatch || (!scope.empty() && records > ctx_.batch_records))
        break;
      scope[id] = 0;
      for (int slot = 0; slot < proof.extent->slots_size(); ++slot) {
        if (!proof.leaving.slots()[slot] && !proof.extent->forged()) continue;
        for (const wire::Holder* named : named_in(proof.extent->slots(slot)))
          unasked_.erase(NodeId{named->node()});
      }
    }
    unasked_.insert(silent_.begin(), silent_.end());
    judge(scope, unasked_, [this, scope]() mutable {
      std::erase_if(scope, [this](auto& entry) { return proofs_.at(entry.first).refused.none(); });
      if (scope.empty()) return list_next_batch();
      ctx_.runtime.counters.add("repair.extents_verified", scope.size());
      judge(scope, silent_, [this] { list_next_batch(); });
    });
  }

  void judge(const InventoryScope& scope, std::set<NodeId>& unasked, std::function<void()> then) {
    const auto on_listed = [this, then = std::move(then)](Inventory inventory) {
      inventory_ = std::move(inventory);
      step_ = in_steps(
          ctx_.runtime.clock, inventory_.sizes(), [this](const Step& step) { judge(step); }, then);
    };
    const ListingOptions options{.stamp = stamp_, .verify = true, .adopt = false};
    step_ = take_inventory(ctx_, manifest_, scope, options, unasked, on_listed);
  }

  // A release that reaches the nodes between their listings looks like a loss. But it has reached
  // them all by step 2, which therefore takes no new doubt about a record that step 1 has cleared.
  // Step 4 then shows that it was no loss.
  void judge(const Step& step) {
    const ExtentInventory& contents = inventory_.extents[step.list];
    Proof& proof = proofs_.at(ExtentId{contents.extent.id()});
    if (step.begin == 0) {
      state_.emplace(ctx_.health, contents, contents.extent.mark(), blocks_);
      cleared_before_ = std::exchange(proof.cleared, {});
      proof.refused.reset();
      note_witnesses(contents, proof);
    }
    for (size_t i = step.begin; i < step.end; ++i) {
      const ListedRecord record = contents.at(i);
      state_->add(record);
      const SlotMask needed = state_->needed_of(record, proof.leaving);
      if (needed.none()) {
        proof.cleared.push_back(record.id);
      } else if (std::ranges::binary_search(cleared_before_, record.id)) {
        has_excused_ = true;
      } else {
        proof.refused |= needed;
      }
    }
    if (!step.ends_list) return;
    proof.refused |= state_->needed_for_gaps(proof.leaving);
    if (proof.refused.none() || !cleared_before_.empty()) proof.cleared = {};
  }

  void note_witnesses(const ExtentInventory& contents, const Proof& proof) {
    const auto note = [&](const NodeInventory& answer) {
      if (!answer.is_listed() || proof.nodes.contains({answer.slot, answer.node})) return;
      witnesses_.insert(
          {ExtentId{contents.extent.id()}, answer.slot, answer.node, answer.integrity});
    };
    for (const auto& [holder, incoming] : contents.slots) {
      note(holder);
      if (incoming) note(*incoming);
    }
  }

  void confirm(bool verifies) {
    verifies_ = verifies;
    for (const ProofListing& witness : witnesses_) {
      const Proof& proof = proofs_.at(witness.extent);
      if (proof.refused != proof.leaving.slots()) waiting_.push_back(witness);
    }
    ask_more_witnesses();
  }

  // It has no more listings under way than a scan may ask of one node.
  void ask_more_witnesses() {
    for (; !waiting_.empty() && calls_.size() < kExtentsPerBatch; waiting_.pop_back())
      ask_witness(waiting_.back(), verifies_ ? 0 : kMaxExtentRecords);
    if (calls_.empty())
      step_ = ctx_.runtime.clock.after({}, [this] { verifies_ ? confirm(false) : end(); });
  }

  void ask_witness(const ProofListing& witness, uint32_t from) {
    wire::Request request;
    request.set_priority(wire::PACED);
    wire::List& list = *request.mutable_list();
    list.mutable_slot()->set_extent(raw(witness.extent));
    list.mutable_slot()->set_slot(witness.slot);
    list.set_from(from);
    list.set_verify(true);
    list.set_stamp(stamp_);  // With one it may wait as long as a scan's listing.
    calls_[witness] = ask(ctx_, witness.node, request, flow::kPatience,
                          [=, this](const wire::Reply& reply) { on_page(witness, from, reply); });
  }

  void on_page(ProofListing witness, uint32_t from, const wire::Reply& reply) {
    const Pending finished = std::move(calls_.extract(witness).mapped());
    const auto refuse = [](Proof& proof) { proof.refused = proof.leaving.slots(); };
    if (reply.status() != wire::Reply::OK) {
      // The other answers have aged while this one was awaited, so all are left to the next pass.
      calls_.clear();
      waiting_.clear();
      for (auto& [id, proof] : proofs_) refuse(proof);
    } else if (reply.listing().integrity() != witness.integrity) {
      refuse(proofs_.at(witness.extent));
    } else if (reply.listing().next() > from) {
      return ask_witness(witness, reply.listing().next());
    }
    ask_more_witnesses();
  }

  void end() {
    const auto is_refused = [this](const SlotChange& change) {
      return change.takes_out_a_node() && proofs_.at(change.extent).refused[change.slot];
    };
    if (std::erase_if(changes_, is_refused) > 0)
      ctx_.runtime.counters.add("repair.moves_not_ended");
    Clearance clearance;
    if (gives_notice_ && std::ranges::any_of(changes_, &SlotChange::takes_out_a_node))
      clearance.only_at = revision_;
    for (const auto& [id, proof] : proofs_) {
      for (const auto& [slot, node] : proof.nodes) {
        if (!proof.refused[slot]) clearance.nodes.emplace(id, slot, node);
      }
    }
    finish(done_, std::move(clearance));
  }

  RepairContext& ctx_;
  const wire::SessionView& view_;
  const wire::Manifest& manifest_ = view_.manifest();
  const Revision revision_ = view_.revision();
  const bool gives_notice_;
  const BlockTable& blocks_;
  std::vector<SlotChange>& changes_;
  std::set<NodeId> silent_;
  std::function<void(Clearance)> done_;
  Time began_ = ctx_.now();
  const uint64_t stamp_ = ctx_.runtime.random.next() | 1;  // It voids every trim that is under way.
  std::map<ExtentId, Proof> proofs_;
  std::map<ExtentId, Proof>::iterator next_;
  std::set<ProofListing> witnesses_;

  // For steps 1 and 2.
  std::set<NodeId> unasked_;
  Inventory inventory_;
  std::optional<ExtentState> state_;
  std::vector<RecordId> cleared_before_;
  bool has_excused_ = false;

  // For steps 3 and 4.
  bool verifies_ = false;
  std::vector<ProofListing> waiting_;
  std::map<ProofListing, Pending> calls_;
  Pending step_;
};

}  // namespace

bool Clearance::covers(const wire::Manifest& before, const wire::Manifest& after) const {
  for (int i = 0; i < before.extents_size(); ++i) {
    const wire::Extent& extent = before.extents(i);
    for (int slot = 0; slot < extent.slots_size(); ++slot) {
      for (const NodeId node : taken_out(extent.slots(slot), after.extents(i).slots(slot))) {
        if (!nodes.contains({ExtentId{extent.id()}, slot, node})) return false;
      }
    }
  }
  return true;
}

Pending get_clearance(RepairContext& ctx, const wire::SessionView& view, const BlockTable& blocks,
                      std::vector<SlotChange>& changes, std::set<NodeId> silent, bool is_end_lost,
                      std::function<void(Clearance)> done) {
  return std::make_unique<GetClearance>(ctx, view, blocks, changes, std::move(silent), is_end_lost,
                                        std::move(done));
}

}  // namespace shardkeep::repair

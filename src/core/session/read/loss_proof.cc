#include "core/session/read/loss_proof.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "coding/reed_solomon.h"

namespace shardkeep {
namespace {

bool is_definite(const FragmentReport& one) { return one.says >= FragmentReport::kHas; }

class LossProof : public Operation {
 public:
  LossProof(Peers& peers, const wire::SessionView& view, const wire::Extent& extent,
            const wire::RecordHeader& header, std::vector<Source> witnesses,
            const LackingHolders& lacking, Time since, std::function<void(Finding)> done)
      : peers_(peers),
        clock_(peers.runtime().clock),
        view_(view),
        k_(extent.code().k()),
        witnesses_(std::move(witnesses)),
        calls_(witnesses_.size()),
        rebuilds_(witnesses_.size()),
        lacking_(lacking),
        since_(since),
        done_(std::move(done)) {
    wire::Get& get = *request_.mutable_get();
    get.mutable_slot()->set_extent(extent.id());
    if (extent.has_pass()) *get.mutable_slot()->mutable_pass() = extent.pass();
    get.set_number(header.number());
    get.set_ballot(header.ballot());
    // Asking for the very end also shows a fragment that is too short.
    get.set_offset(fragment_size(header.block().size(), static_cast<int>(k_)));
    get.set_verify(true);
    get.set_for_verdict(true);
    for (const Source& witness : witnesses_) reports_.push_back({witness.slot});
    tick_after({});
  }

 private:
  void tick_after(Duration pause) {
    timer_ = clock_.after(pause, [this, pause] {
      waited_ += pause;
      for (size_t i = 0; i < witnesses_.size(); ++i) {
        if (!is_definite(reports_[i]) && !calls_[i]) ask(i);
      }
      tick_after(flow::kPingPeriod);
      end_if_decided();
    });
  }

  void ask(size_t i) {
    const Source& witness = witnesses_[i];
    request_.mutable_get()->mutable_slot()->set_slot(witness.slot);
    Peer& peer = peers_.at(witness.address, witness.node);
    calls_[i] = peer.call(request_, [this, i](const wire::Reply& reply) {
      const Pending finished = std::move(calls_[i]);
      reports_[i].says = FragmentReport::kNothing;
      if (reply.status() == wire::Reply::UNAVAILABLE) reports_[i].says = FragmentReport::kBusy;
      if (reply.status() == wire::Reply::OK) reports_[i].says = FragmentReport::kHas;
      if (lacks_the_fragment(reply)) reports_[i].says = FragmentReport::kLacks;
      rebuilds_[i] = reply.rebuilds();
      has_met_a_rebuild_ |= reports_[i].says == FragmentReport::kBusy;
      end_if_decided();
    });
  }

  // For a proof, or for the block. A rebuild may bring back any number of slots.
  bool is_worth_waiting() const {
    if (waited_ >= flow::kSilenceInAnyCase) return false;
    SlotMask possible;
    bool awaits_one = false, lacks_one = false;
    for (size_t i = 0; i < witnesses_.size(); ++i) {
      const FragmentReport& one = reports_[i];
      if (one.says == FragmentReport::kHas) possible.set(one.slot);
      if (is_definite(one)) continue;
      const bool is_awaited = may_still_answer(peers_, view_, witnesses_[i], since_);
      if (one.says == FragmentReport::kBusy) {
        if (is_awaited && awaits_rebuilds()) return true;
        lacks_one = true;
        continue;
      }
      if (is_awaited && !lacking_.contains({one.slot, witnesses_[i].node})) possible.set(one.slot);
      (is_awaited ? awaits_one : lacks_one) = true;
    }
    return awaits_one &&
           (!lacks_one || possible.count() >= k_ || waited_ - round_began_ < flow::kPingPeriod);
  }

  void end_if_decided() {
    const Finding finding = weigh(reports_, k_);
    if (finding == Finding::kUnproven && is_worth_waiting()) return;
    // A rebuild that has ended before its node answered may have served a node that answered
    // earlier. So a proof takes a second round, with no rebuild in it or since the first.
    const bool is_repeated = rebuilds_at_last_loss_.has_value();
    if (finding == Finding::kLost) {
      has_met_a_rebuild_ |= is_repeated && rebuilds_at_last_loss_ != rebuilds_;
      rebuilds_at_last_loss_ = rebuilds_;
    }
    const bool is_sure = finding == Finding::kReadable ||
                         (!has_met_a_rebuild_ && (finding == Finding::kUnproven || is_repeated));
    if (!is_sure && (!has_met_a_rebuild_ || awaits_rebuilds())) return repeat();
    calls_.clear();
    timer_ = nullptr;
    finish(done_, is_sure ? finding : Finding::kUnproven);
  }

  bool awaits_rebuilds() const { return clock_.now() - since_ < flow::kSilenceInAnyCase; }

  void repeat() {
    for (size_t i = 0; i < witnesses_.size(); ++i) {
      reports_[i].says = FragmentReport::kNothing;
      calls_[i] = nullptr;
    }
    round_began_ = waited_;
    tick_after(std::exchange(has_met_a_rebuild_, false) ? kRetryHolderAfter : Duration{});
  }

  Peers& peers_;
  Clock& clock_;
  const wire::SessionView& view_;
  const size_t k_;
  const std::vector<Source> witnesses_;
  std::vector<FragmentReport> reports_;  // By witness, as are the calls.
  std::vector<Pending> calls_;
  std::vector<uint64_t> rebuilds_;  // As each has last stated them.
  std::optional<std::vector<uint64_t>> rebuilds_at_last_loss_;
  const LackingHolders lacking_;
  const Time since_;
  wire::Request request_;
  std::function<void(Finding)> done_;
  Duration waited_{};  // In ticks, so that a pause of this process does not count.
  Duration round_began_{};
  bool has_met_a_rebuild_ = false;  // In this round.
  Pending timer_;
};

}  // namespace

Finding weigh(const std::vector<FragmentReport>& reports, size_t k) {
  SlotMask held;
  for (const FragmentReport& one : reports) {
    if (one.says == FragmentReport::kHas) held.set(one.slot);
  }
  if (held.count() >= k) return Finding::kReadable;
  return std::ranges::all_of(reports, is_definite) ? Finding::kLost : Finding::kUnproven;
}

Pending prove_loss(Peers& peers, const wire::SessionView& view, const wire::Extent& extent,
                   const wire::RecordHeader& header, const std::vector<Source>& witnesses,
                   const LackingHolders& lacking, Time since, std::function<void(Finding)> done) {
  return std::make_unique<LossProof>(peers, view, extent, header, witnesses, lacking, since,
                                     std::move(done));
}

}  // namespace shardkeep

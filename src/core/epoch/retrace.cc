#include "core/epoch/retrace.h"

#include <map>

#include "core/catalog/epoch_record.h"
#include "core/epoch/findings.h"
#include "core/epoch/tuning.h"
#include "core/paxos/mark.h"
#include "core/paxos/roll.h"
#include "core/paxos/ttl.h"
#include "wire/extent.h"

namespace shardkeep::epoch {
namespace {

using wire::Retraced;

// Of a manifest in the present epoch.
Retraced state_of(const wire::Manifest& manifest) {
  Retraced retraced;
  if (manifest.retraced_in() == 0) return retraced;
  if (manifest.vanished_at() == manifest.recoveries()) {
    retraced.set_state(Retraced::NOTHING_LEFT);
    return retraced;
  }
  retraced.set_state(awaits_recovery(manifest) ? Retraced::AWAITS_RECOVERY : Retraced::USABLE);
  retraced.set_is_cut_short(manifest.was_cut_short());
  return retraced;
}

class Retracing : public Operation {
 public:
  Retracing(Peers& peers, Manifests& manifests, const Membership& membership, wire::Retrace request,
            Callback<Retraced> done)
      : peers_(peers),
        manifests_(manifests),
        membership_(membership),
        request_(std::move(request)),
        done_(std::move(done)) {
    step_ = manifests_.get_of_any_epoch(request_.session(), [this](Result<ManifestRead> read) {
      if (!read) return end(read.error());
      if (!read->manifest || epoch_of(*read->manifest) == membership_.epoch()) {
        return end_as_found(*read);
      }
      read_ = *std::move(read);
      ask_about(*read_.manifest);
    });
  }

 private:
  void ask_about(const wire::Manifest& manifest) {
    asked_.emplace(manifest);
    step_ = manifests_.departures().catch_up_with(nodes_of(manifest), read_.changed_at,
                                                  [this, manifest] { ask_its_nodes(manifest); });
  }

  // All that it names, since those of a dropped extent may have the only notes of that.
  void ask_its_nodes(const wire::Manifest& manifest) {
    wire::Request request;
    request.mutable_testify()->set_session(manifest.name());
    request.mutable_testify()->set_session_id(manifest.id());
    request.mutable_testify()->set_extent(open_extent(manifest).id());
    for (const NodeId node : nodes_of(manifest)) {
      const bool is_a_vacancy = node == NodeId{};
      if (is_a_vacancy || manifests_.departures().has_left(node, read_.changed_at)) continue;
      unheard_.insert(node);
      const KnownMember* known = membership_.find(node);
      if (!known || !known->up) continue;
      calls_[node] = peers_.at(known->member()).call(request, [=, this](const wire::Reply& reply) {
        on_reply(node, reply);
      });
    }
    step_ = peers_.runtime().clock.after(calls_.empty() ? 0s : kTestimonyTimeout,
                                         [this] { on_asked(); });
  }

  void on_reply(NodeId node, const wire::Reply& reply) {
    if (reply.has_testimony()) {
      asked_->add(reply.testimony());
      unheard_.erase(node);
    }
    const auto call = calls_.extract(node);
    if (calls_.empty()) on_asked();
  }

  void on_asked() {
    calls_.clear();
    if (!unheard_.empty() || lacks_newer_nodes()) return put_off();
    // The roll was chosen only if the successor's records come straight after its mark.
    if (found_ && !continues(asked_->mark(), found_->mark())) {
      const bool is_unused = length_of(asked_->mark()) == 0 && !asked_->mark().closed();
      // An owner may have changed the time to live there without writing anything (R12).
      if (!asked_->mark().has_ttl() && ask_about_a_successor()) return;
      const bool was_named = found_->mark().has_successor();
      return carry_over(/*is_the_end=*/was_named && is_unused && asked_->is_certain(),
                        asked_->mark().ttl());
    }
    found_ = std::move(asked_);
    untried_ = found_->possible_successors();
    if (!ask_about_a_successor()) carry_over(/*is_the_end=*/!found_->mark().closed());
  }

  // Returns false if there is none left.
  bool ask_about_a_successor() {
    while (!untried_.empty()) {
      const auto rolled = found_->rolled_to(untried_.back());
      untried_.pop_back();
      if (!rolled) continue;
      ask_about(*rolled);
      return true;
    }
    return false;
  }

  // A node that joined after the snapshot is no member until it has started, so nobody can forget
  // it. The session's later blocks may need it. The same goes for one that the snapshot has as
  // forgotten, if it has got a slot since.
  bool lacks_newer_nodes() const {
    if (!found_ || asked_->is_within_tolerance() || request_.without_newer_nodes()) return false;
    std::set<NodeId> unknown;
    for (const wire::Slot& slot : found_->mark().successor().extent().slots()) {
      unknown.insert(NodeId{slot.holder().node()});
    }
    const bool is_newer =
        std::ranges::count(read_.manifest->successors(), found_->mark().successor().extent().id(),
                           &wire::Extent::id) == 0;
    for (const auto& [name, known] : membership_.member_list().by_name()) {
      if (!is_newer || !keeps_its_fragments(known.member(), membership_.epoch()))
        unknown.erase(known.id());
    }
    return !unknown.empty();
  }

  void put_off() {
    Retraced retraced;
    retraced.set_state(Retraced::AWAITS_NODES);
    for (const auto& [name, known] : membership_.member_list().by_name()) {
      if (unheard_.contains(known.id())) retraced.add_silent_members(name);
    }
    retraced.set_awaits_newer_nodes(lacks_newer_nodes());
    end(retraced);
  }

  // The count of recoveries rises at once, which fences the handles and the drops of earlier
  // epochs. A session of which nothing is left stays lost: it may have been deleted since the
  // snapshot.
  void carry_over(bool is_the_end, const wire::TimeToLive& later_ttl = {}) {
    const uint64_t epoch = membership_.epoch();
    const bool is_anything_left = found_->has_records() || found_->is_certain();
    wire::Manifest manifest = found_->manifest();
    adopt_ttl(manifest, later_ttl);
    manifest.set_retraced_in(epoch);
    manifest.set_recoveries(std::max(manifest.recoveries() + 1, least_recoveries_in(epoch)));
    manifest.clear_recoveries_were_exact();
    manifest.mutable_extents()->rbegin()->set_epoch(is_anything_left ? 0 : epoch);
    manifest.set_was_cut_short(!is_the_end || !found_->is_certain());
    manifest.set_vanished_at(is_anything_left ? 0 : manifest.recoveries());
    step_ = manifests_.carry_over(read_, std::move(manifest), [this](const auto& outcome) {
      outcome ? end_as_found(outcome->now) : end(outcome.error());
    });
  }

  void end_as_found(const ManifestRead& read) {
    if (!read.manifest) return end(Error{ErrorCode::kNotFound, "there is no session of that name"});
    end(state_of(*read.manifest));
  }

  void end(Result<Retraced> result) {
    step_ = nullptr;
    finish(done_, std::move(result));
  }

  Peers& peers_;
  Manifests& manifests_;
  const Membership& membership_;
  const wire::Retrace request_;
  Callback<Retraced> done_;
  ManifestRead read_;
  std::optional<Findings> found_;  // Of the last extent that is known to be in the log.
  std::optional<Findings> asked_;  // Of the one after that.
  std::vector<wire::Extent> untried_;
  std::set<NodeId> unheard_;
  std::map<NodeId, Pending> calls_;
  Pending step_;
};

}  // namespace

Pending retrace(Peers& peers, Manifests& manifests, const Membership& membership,
                wire::Retrace request, Callback<Retraced> done) {
  return std::make_unique<Retracing>(peers, manifests, membership, std::move(request),
                                     std::move(done));
}

}  // namespace shardkeep::epoch

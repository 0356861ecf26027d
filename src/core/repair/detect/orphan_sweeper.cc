#include "core/repair/detect/orphan_sweeper.h"

#include <google/protobuf/util/message_differencer.h>

#include "core/paxos/snapshots.h"
#include "core/placement/code.h"
#include "core/repair/context/questions.h"
#include "core/repair/context/stewardship.h"
#include "core/repair/context/time_to_live.h"
#include "core/repair/detect/loss_notes.h"
#include "core/repair/detect/retired_recovery.h"
#include "core/repair/tuning.h"
#include "wire/draft.h"
#include "wire/extent.h"

namespace shardkeep::repair {
namespace {

constexpr const char* kAllWiped =
    "the nodes of its open extent lost their memory or are gone, so nothing repairs it: open it "
    "with `salvage`, `shardkeep recover` it, or delete it";
constexpr const char* kAllDown =
    "no node of its open extent is up with its memory, so nothing repairs it: bring back those "
    "that are down, or `shardkeep forget` them";
constexpr const char* kDamaged =
    "its manifest is damaged in etcd, so it can be neither opened nor repaired: put the key's last "
    "good value back, from etcd's history or a snapshot, or give it up with `shardkeep rm`";

}  // namespace

OrphanSweeper::OrphanSweeper(RepairContext& ctx) : ctx_(ctx) {
  recheck_after(kLossNoteCheckPeriod);
  then(&OrphanSweeper::begin_sweep, kOrphanSweepPause);
}

void OrphanSweeper::then(Step step, Duration pause) {
  step_ = ctx_.runtime.clock.after(pause, [this, step] { (this->*step)(); });
}

// The first able member does the sweep, but only if it sees more racks up than may fail. A
// node that is cut off sees itself as the first, and every session as lost. A majority of members
// would not do, because dead machines stay members until they are forgotten. What is left of a
// cluster after that sweeps too, since with so few racks down no majority is out of its sight.
bool OrphanSweeper::is_our_job() const {
  const KnownMember* first = first_able_member(ctx_.membership);
  if (!ctx_.membership.ready() || !first || first->id() != ctx_.self()) return false;
  const size_t tolerance = tolerance_of(ctx_.membership.settings());
  std::set<std::string_view> up;
  std::set<std::string_view> down;
  for (const auto& [name, known] : ctx_.membership.member_list().by_name()) {
    if (!known.replaced) (known.up ? up : down).insert(known.member().rack());
    if (up.size() > tolerance) return true;
  }
  return down.size() <= tolerance;
}

// Surveys wait for a sweep after a large failure, so that one begins without the usual pause.
void OrphanSweeper::on_health() {
  const auto is_up = [this](NodeId node) { return ctx_.membership.is_up(node); };
  if (covered_) std::erase_if(covered_->down, is_up);
  if (covering_) return void(std::erase_if(covering_->down, is_up));
  if (is_our_job() && may_have_missed_some()) then(&OrphanSweeper::begin_sweep, {});
}

void OrphanSweeper::hurry() {
  if (!covering_ && is_our_job() && !knows_all()) then(&OrphanSweeper::begin_sweep, {});
}

bool OrphanSweeper::knows_all() const {
  return covered_ && is_our_job() && !may_have_missed_some();
}

bool OrphanSweeper::may_have_missed_some() const {
  std::set<std::string_view> racks;
  for (const auto& [name, known] : ctx_.membership.member_list().by_name()) {
    const bool has_failed = covered_ ? known.emptied_at >= covered_->began ||
                                           (!known.up && !covered_->down.contains(known.id()))
                                     : !known.up && !known.replaced;
    if (has_failed) racks.insert(known.member().rack());
  }
  const int of_any_extent = static_cast<int>(tolerance_of(ctx_.membership.settings())) + 1;
  const std::optional<int> seen = covered_ ? covered_->fewest_voters : std::nullopt;
  return std::ssize(racks) >= seen.value_or(of_any_extent);
}

std::vector<std::string> OrphanSweeper::awaiting_nodes(const std::set<NodeId>& stopping) const {
  const auto is_stopping = [&](NodeId node) { return stopping.empty() || stopping.contains(node); };
  std::vector<std::string> sessions;
  for (const auto& [session, known] : suspects_) {
    if (!known.manifest) continue;
    const wire::Extent& open = open_extent(*known.manifest);
    if (votes_of(open, ctx_.membership) == 0 && may_regain_a_majority(open, ctx_.membership) &&
        names_any(*known.manifest, is_stopping)) {
      sessions.push_back(session);
    }
  }
  return sessions;
}

std::optional<std::vector<std::string>> OrphanSweeper::with_remains_on(
    const std::set<NodeId>& nodes) {
  hurry();
  if (is_our_job() && !knows_all()) return std::nullopt;
  std::vector<std::string> sessions;
  for (const auto& [session, known] : suspects_) {
    if (known.manifest && !known.manifest->evictable() && !has_vanished(*known.manifest) &&
        !may_regain_a_majority(open_extent(*known.manifest), ctx_.membership) &&
        names_any(*known.manifest, [&](NodeId node) { return nodes.contains(node); })) {
      sessions.push_back(session);
    }
  }
  return sessions;
}

void OrphanSweeper::begin_sweep() {
  if (!is_our_job()) {
    suspects_.clear();
    covered_.reset();
    return then(&OrphanSweeper::begin_sweep, kOrphanSweepPause);
  }
  covering_ = Coverage{.began = ctx_.now()};
  for (const auto& [name, known] : ctx_.membership.member_list().by_name()) {
    if (!known.up) covering_->down.insert(known.id());
  }
  listed_up_to_.clear();
  list_names();
}

void OrphanSweeper::list_names() {
  step_ = ctx_.manifests.list(
      "", listed_up_to_, Consistency::kLinearizable, [this](const Result<wire::Names>& page) {
        if (!page) {
          ctx_.doubts_etcd = true;
          return then(is_our_job() ? &OrphanSweeper::list_names : &OrphanSweeper::give_up_sweep,
                      kOrphanSweepPause);
        }
        names_.assign(page->names().begin(), page->names().end());
        has_more_names_ = page->more() && !names_.empty();
        // Suspects that this page skips have been deleted.
        const auto last = has_more_names_ ? suspects_.upper_bound(names_.back()) : suspects_.end();
        for (auto at = suspects_.upper_bound(listed_up_to_); at != last;) {
          at = std::ranges::binary_search(names_, at->first) ? std::next(at) : suspects_.erase(at);
        }
        if (has_more_names_) listed_up_to_ = names_.back();
        read_manifests();
      });
}

void OrphanSweeper::read_manifests() {
  if (names_.empty()) return has_more_names_ && is_our_job() ? list_names() : end_sweep();
  const auto batch = static_cast<ptrdiff_t>(std::min(names_.size(), kOrphanSweepBatch));
  const auto last = names_.begin() + batch;
  covering_->sessions += batch;
  const std::vector<std::string> names(names_.begin(), last);
  names_.erase(names_.begin(), last);
  step_ = ctx_.manifests.get_many(
      names, Consistency::kAnyCopy, [this, names, began = ctx_.now()](const auto& reads) {
        last_read_took_ = ctx_.now() - began;
        // Skip these until the next sweep, so that a batch that keeps failing hides none after it.
        covering_->has_skipped_some |= !reads;
        if (!reads) return then(&OrphanSweeper::read_manifests, kOrphanSweepTimeout);
        for (size_t i = 0; i < names.size(); ++i) {
          const Result<ManifestRead>& read = (*reads)[i];
          if (read) reads_.push_back(*read);
          if (read && !read->manifest) suspects_.erase(names[i]);  // It may be a link now (R20).
          if (read.is(ErrorCode::kLost)) suspects_[names[i]] = {};
        }
        examine_next();
      });
}

void OrphanSweeper::give_up_sweep() {
  covering_->has_skipped_some = true;
  end_sweep();
}

void OrphanSweeper::end_sweep() {
  const Duration rest =
      std::min(covering_->sessions * kOrphanSweepRestPerSession, kLongestOrphanSweepRest);
  if (!has_more_names_ && !covering_->has_skipped_some) covered_ = std::move(covering_);
  covering_.reset();
  read_ = {};
  ctx_.runtime.counters.add("repair.orphan_sweeps");
  const auto members = std::ssize(ctx_.membership.member_list().by_name());
  then(&OrphanSweeper::begin_sweep, kOrphanSweepPause + kOrphanSweepPausePerMember * members +
                                        (may_have_missed_some() ? 0s : rest));
}

void OrphanSweeper::examine_next() {
  while (!reads_.empty()) {
    read_ = std::move(reads_.front());
    reads_.pop_front();
    if (!read_.manifest) continue;
    const wire::Extent& open = open_extent(manifest());
    count_on(majority_of(open));
    if (has_a_majority(manifest(), ctx_.membership)) {
      suspects_.erase(manifest().name());
      continue;
    }
    Suspect& known = suspects_[manifest().name()];
    if (may_regain_a_majority(open, ctx_.membership) && votes_of(open, ctx_.membership) > 0) {
      known = {.manifest = read_.manifest};  // It has a steward, unless its last voters fail too.
      count_on(votes_of(open, ctx_.membership));
      continue;
    }
    return take_as_suspect();
  }
  const Duration pause = ManifestCache::pause_in_a_hurry(last_read_took_);
  then(&OrphanSweeper::read_manifests, may_have_missed_some()
                                           ? std::min(pause, kOrphanSweepTimeout)
                                           : std::max(pause, kOrphanSweepBatchPause));
}

// A steward without a vote is one node.
void OrphanSweeper::count_on(int voters) {
  std::optional<int>& fewest = covering_->fewest_voters;
  fewest = std::min(fewest.value_or(kMaxSlots), std::max(voters, 1));
}

void OrphanSweeper::take_as_suspect() {
  Suspect& known = suspects_[manifest().name()];
  known.manifest = read_.manifest;
  known.id = SessionId{manifest().id()};
  if (std::exchange(known.changed_at, read_.changed_at) != read_.changed_at) {
    known.idle_since.reset();
  }
  find_steward();
}

// Asks the expected steward, because that node may not know of the session.
void OrphanSweeper::find_steward() {
  const std::optional<NodeId> steward = steward_of(manifest(), ctx_.membership);
  if (!steward) return conclude(/*is_lost=*/true);
  wire::Request request;
  request.mutable_alert()->set_session(manifest().name());
  step_ = ask(ctx_, *steward, request, kOrphanSweepTimeout, [this](const wire::Reply& reply) {
    conclude(/*is_lost=*/reply.status() != wire::Reply::OK);
  });
}

void OrphanSweeper::conclude(bool is_lost) {
  const wire::Extent& open = open_extent(manifest());
  // The manifest has the length only as of the last roll. Report at least one block, so that the
  // alarm fires.
  suspect().lost_blocks = is_lost ? std::max(open.mark().blocks(), 1U) : 0;
  if (!is_lost) count_on(votes_of(open, ctx_.membership));
  suspect().may_return = has_a_holder_down(manifest(), ctx_.membership);

  if (is_lost && has_something_to_remove(manifest()))
    ctx_.manifests.sweeper().sweep_soon(manifest().name(), /*checks_forks=*/true);
  if (is_retired(manifest())) {
    if (!is_lost || may_regain_a_majority(open, ctx_.membership)) return examine_next();
    step_ = recover_retired(ctx_, manifest().name(), [this] { examine_next(); });
    return;
  }

  const std::optional<Duration> ttl = is_unpublished(manifest()) || manifest().heir() != 0
                                          ? kDraftAbandonedAfter
                                          : time_to_live(manifest());
  const bool may_turn_up = has_vanished(manifest()) && manifest().heir() == 0;
  if (!ttl || may_turn_up || (suspect().idle_since && ctx_.now() < *suspect().idle_since + *ttl)) {
    return examine_next();
  }
  step_ = prove_total_loss(ctx_, read_, [this](bool proven) { on_proof(proven); });
}

// The first proof starts the time to live. A second one follows at its end, because a forgotten
// node may have come back.
void OrphanSweeper::on_proof(bool proven) {
  std::optional<Time>& idle_since = suspect().idle_since;
  if (proven && idle_since) return expire();
  idle_since = proven ? std::optional(ctx_.now()) : std::nullopt;
  examine_next();
}

// Deletes the manifest only if it is unchanged, because the proofs used a copy that may be stale.
// Expiries go one at a time, so they do not need the pacing of background calls.
void OrphanSweeper::expire() {
  const auto edit = [proven = read_.manifest](const wire::Manifest& latest) {
    const bool is_same = google::protobuf::util::MessageDifferencer::Equals(latest, *proven);
    return is_same ? Manifests::EditAction::kExpire : Manifests::EditAction::kLeave;
  };
  step_ = ctx_.manifests.update(manifest().name(), SessionId{manifest().id()}, edit,
                                Urgency::kForeground, [this](const auto& outcome) {
                                  if (outcome && outcome->applied) {
                                    ctx_.runtime.counters.add("repair.orphans_expired");
                                    suspects_.erase(manifest().name());
                                  }
                                  then(&OrphanSweeper::examine_next, kPauseAfterExpiry);
                                });
}

void OrphanSweeper::recheck_after(Duration pause) {
  recheck_ = ctx_.runtime.clock.after(pause, [this] { recheck_reported(); });
}

// A sweep can take minutes, and meanwhile `status` would advise deleting a session that has been
// restored or recovered. So those that it names are read again, and the next if any was cleared.
void OrphanSweeper::recheck_reported() {
  static_assert(kMaxTroubles <= Catalog::kMaxKeysPerGet);
  std::vector<std::string> names;
  for (auto at = suspects_.begin(); at != suspects_.end() && names.size() < kMaxTroubles; ++at) {
    if (at->second.is_reported()) names.push_back(at->first);
  }
  if (names.empty()) return recheck_after(kLossNoteCheckPeriod);
  const auto on_read = [this, names](const Result<ManifestReads>& reads) {
    const size_t before = suspects_.size();
    for (size_t i = 0; reads && i < names.size(); ++i) {
      const Result<ManifestRead>& read = (*reads)[i];
      const auto known = suspects_.find(names[i]);
      const bool is_being_examined = read_.manifest && manifest().name() == names[i];
      if (read && known != suspects_.end() && !is_being_examined &&
          is_cleared_by(known->second, *read)) {
        suspects_.erase(known);
      }
    }
    recheck_after(suspects_.size() < before ? kOrphanSweepBatchPause : kLossNoteCheckPeriod);
  };
  recheck_ = ctx_.manifests.get_many(names, Consistency::kLinearizable, on_read);
}

bool OrphanSweeper::is_cleared_by(const Suspect& known, const ManifestRead& read) const {
  return read.as_of >= known.changed_at &&
         (!read.manifest || has_a_majority(*read.manifest, ctx_.membership));
}

size_t OrphanSweeper::damaged_manifests() const {
  return std::ranges::count_if(suspects_, [](const auto& entry) { return !entry.second.manifest; });
}

void OrphanSweeper::report(wire::RepairReport& report) const {
  if (is_our_job()) report.set_covers_orphans(knows_all());
  for (const auto& [session, known] : suspects_) {
    if (!known.is_reported()) continue;
    add_loss(report, known.id, known.lost_blocks);
    report.set_sessions(report.sessions() + 1);
    report.set_troubled_sessions(report.troubled_sessions() + 1);
    report.set_lost_blocks(report.lost_blocks() + known.lost_blocks);
    if (report.troubles_size() >= kMaxTroubles) continue;
    auto& trouble = *report.add_troubles();
    trouble.set_session(session);
    trouble.set_lost_blocks(known.lost_blocks);
    trouble.set_why(known.may_return ? kAllDown : kAllWiped);
    if (!known.manifest) trouble.set_why(kDamaged);
    trouble.set_may_return(known.may_return);
    if (known.manifest && awaits_late_nodes(*known.manifest)) {
      trouble.set_why(kAwaitsLateNodes);
      trouble.set_may_return(true);
    }
  }
}

}  // namespace shardkeep::repair

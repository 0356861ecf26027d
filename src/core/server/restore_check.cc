#include "core/server/restore_check.h"

#include <algorithm>

#include "base/hash.h"
#include "core/holder/drop_notes.h"
#include "core/holder/restores.h"
#include "core/placement/code.h"
#include "core/repair/tuning.h"
#include "core/server/forced_notes.h"

namespace shardkeep {
namespace {

uint64_t digest_of_recoveries(const wire::Safety& sum) {
  uint64_t digest = 0;
  for (const auto& entry : sum.recovered()) digest ^= mix(entry.session(), entry.recoveries());
  for (const auto& entry : sum.erased()) digest += mix(entry.session(), entry.recoveries());
  return digest;
}

}  // namespace

RestoreCheck::RestoreCheck(Runtime runtime, Transport& transport, Storage& store,
                           Manifests& manifests, Membership& membership, Roster& roster)
    : runtime_(runtime),
      transport_(transport),
      store_(store),
      manifests_(manifests),
      membership_(membership),
      roster_(roster) {
  membership.await_displaced(store.anchor().unchecked());
  is_nobody_waiting_ = store.anchor().unchecked();  // By the time that its own survey is complete.
  membership.forget_predecessors_only_if([this] { return may_forget_predecessors(); });
  if (store.anchor().unchecked()) ask_later();
}

std::string RestoreCheck::alarm() const {
  return lacks_racks_ && store_.anchor().unchecked()
             ? "after the restore of etcd, older sessions wait until enough racks have "
               "answered: start the nodes that are down, or `shardkeep forget` them"
             : "";
}

void RestoreCheck::ask_later() {
  const auto members = std::ssize(membership_.member_list().by_name());
  timer_ = runtime_.clock.after(
      repair::kReadinessPause + repair::kReadinessPausePerMember * members, [this] { ask(); });
}

void RestoreCheck::ask() {
  roster_.recall();
  names_asked_ = membership_.member_list().names_digest();
  if (!survey([this](const wire::Safety& sum) { on_survey(sum); })) return ask_later();
  if (!publishing_) publish_restore();
}

// A node that was not told of the restore asks only for the sake of those that were.
bool RestoreCheck::may_forget_predecessors() {
  if (is_nobody_waiting_ || !membership_.settings().was_restored()) return true;
  if (timer_) return false;
  survey([this](const wire::Safety& sum) {
    step_ = nullptr;
    is_nobody_waiting_ =
        sum.has_unheard_racks() && !sum.awaits_survey() && sum.silent_nodes().empty();
    if (!sum.has_unheard_racks()) ++failed_surveyors_;
    timer_ = runtime_.clock.after(repair::kAwaitedSurveyPause, [this] { timer_ = nullptr; });
  });
  return false;
}

// All nodes ask the first member, so that one survey serves them all, and the next if it fails.
bool RestoreCheck::survey(const std::function<void(const wire::Safety&)>& done) {
  std::vector<const KnownMember*> up;
  for (const auto& [name, known] : membership_.member_list().by_name()) {
    if (known.up) up.push_back(&known);
  }
  if (!membership_.ready() || up.empty()) return false;
  const KnownMember& surveyor = *up[failed_surveyors_ % up.size()];
  wire::Request request;
  request.mutable_ok_to_stop()->set_after_restore(true);
  step_ =
      transport_.call_node(surveyor.member().address(), surveyor.id(), membership_.cluster(),
                           request, {}, [done](const wire::Reply& reply) { done(reply.safety()); });
  timer_ = runtime_.clock.after(repair::kReadinessTimeout, [done] { done({}); });
  return true;
}

void RestoreCheck::on_survey(const wire::Safety& sum) {
  timer_ = nullptr;
  step_ = nullptr;
  const uint32_t least_majority = fewest_racks(membership_.settings()) / 2 + 1;
  lacks_racks_ = sum.unheard_racks() >= least_majority;
  const bool has_other_members =
      sum.has_names() && sum.names() != membership_.member_list().names_digest();
  is_complete_ = sum.has_unheard_racks() && !lacks_racks_ && !has_other_members;
  if (!is_complete_) ++failed_surveyors_;
  // A latecomer may bring both a recovery and the names of members that are missing. A node that
  // votes already must not wait for those.
  const uint64_t evidence = digest_of_recoveries(sum);
  const bool has_news = !store_.anchor().unchecked() && evidence != 0 && evidence != evidence_seen_;
  if (!is_complete_ && !has_news) return ask_later();
  evidence_seen_ = evidence;
  for (const auto& entry : sum.recovered()) recoveries_[entry.session()] = entry.recoveries();
  for (const auto& entry : sum.erased()) erased_[entry.session()] = entry.recoveries();
  to_check_.clear();
  for (const auto& [session, holdings] : store_.sessions()) {
    for (const HoldingKey key : holdings) {
      const wire::StoredHolding& state = store_.find(key)->state;
      if (!state.vote().has_dropped() && !recoveries_.contains(key_of_session(state)) &&
          !erased_.contains(key_of_session(session, SessionId{}))) {
        continue;
      }
      if (to_check_.empty() || to_check_.back() != session) to_check_.push_back(session);
    }
  }
  check_next();
}

void RestoreCheck::check_next() {
  if (to_check_.empty()) {
    recoveries_.clear();
    erased_.clear();
    if (!is_complete_) return ask_later();
    wire::CatalogAnchor anchor = store_.anchor();
    anchor.clear_unchecked();
    store_.set_anchor(anchor);
    membership_.await_displaced(false);
    return watch_for_latecomers();
  }
  const auto on_read = [this](const auto& reads) {
    if (!reads) return go_on(false);
    // A manifest that is damaged opens nothing, and must not hold up the other sessions.
    const Result<ManifestRead>& read = reads->front();
    read && read->manifest ? check(*read) : go_on(true);
  };
  step_ = manifests_.get_many({to_check_.back()}, Consistency::kLinearizable, on_read);
}

// The snapshot does not have the nodes that joined after it, so no survey can miss them. Yet they
// may be the only ones that know of a recovery.
void RestoreCheck::watch_for_latecomers() {
  watch_ = runtime_.clock.after(repair::kReadinessPause, [this] {
    if (membership_.member_list().names_digest() == names_asked_) return watch_for_latecomers();
    step_ = nullptr;
    ask_later();
  });
}

void RestoreCheck::check(const ManifestRead& read) {
  if (!end_votes(read)) return go_on(false);
  wire::Manifest manifest = *read.manifest;
  if (!repeat_drops(store_, manifest)) return go_on(true);
  const auto edit = [this](wire::Manifest& latest) {
    return repeat_drops(store_, latest) ? Manifests::EditAction::kSwap
                                        : Manifests::EditAction::kLeave;
  };
  step_ = manifests_.update(
      manifest.name(), SessionId{manifest.id()}, edit, Urgency::kForeground,
      [this](const auto& outcome) { go_on(!outcome.is(ErrorCode::kUnavailable)); });
}

void RestoreCheck::go_on(bool is_checked) {
  if (is_checked) to_check_.pop_back();
  timer_ =
      runtime_.clock.after(is_checked ? 0s : repair::kReadinessPause, [this] { check_next(); });
}

// The highest count of the session's recoveries and deletions that the survey has found.
uint32_t RestoreCheck::count_known_of(const ManifestRead& read) const {
  const auto count_in = [](const std::map<uint64_t, uint32_t>& counts, uint64_t key) {
    return counts.contains(key) ? counts.at(key) : 0;
  };
  const wire::Manifest& manifest = *read.manifest;
  const uint32_t erased_s = count_in(erased_, key_of_session(manifest.name(), SessionId{}));
  return std::max({count_in(recoveries_, key_of_session(manifest.name(), SessionId{manifest.id()})),
                   count_in(erased_, key_of_creation(manifest.name(), read.created_at)),
                   manifest.created_s() < erased_s ? erased_s : 0});
}

// Returns false if there was no memory for that.
bool RestoreCheck::end_votes(const ManifestRead& read) {
  const wire::Manifest& manifest = *read.manifest;
  const auto held = store_.sessions().find(manifest.name());
  const uint32_t known = count_known_of(read);
  if (held == store_.sessions().end() || known <= manifest.recoveries()) return true;
  bool stored = true;
  for (const HoldingKey key : held->second) {
    const wire::StoredHolding& state = store_.find(key)->state;
    if (state.restores() == restores_known(store_) || state.session_id() != manifest.id()) continue;
    runtime_.counters.add("holder.votes_ended_after_restore");
    wire::Vote vote = state.vote();
    vote.set_ended(true);
    vote.set_forgotten_count(known);
    stored &= store_.set_vote(key, vote);
  }
  return stored;
}

// The pause is random and grows with the cluster, so that the first to write spares the others.
void RestoreCheck::publish_restore() {
  if (membership_.settings().was_restored()) return;
  const uint64_t members = membership_.member_list().by_name().size();
  const auto turn = static_cast<int64_t>(1 + runtime_.random.below(members));
  publishing_ = runtime_.clock.after(repair::kReadinessPause * turn, [this] {
    if (membership_.settings().was_restored()) return;
    publishing_ =
        membership_.change_settings([](auto& settings) { settings.set_was_restored(true); },
                                    [this](const Status&) { publish_restore(); });
  });
}

}  // namespace shardkeep

#include "core/manifests/snapshot_sweeper.h"

#include <set>

#include "core/manifests/manifest_keys.h"
#include "core/manifests/manifests.h"
#include "core/manifests/tuning.h"
#include "core/paxos/snapshots.h"

namespace shardkeep {

class SnapshotSweeper::Sweep : public Operation {
 public:
  Sweep(SnapshotSweeper& sweeper, std::string session, bool checks_forks,
        std::function<void()> done)
      : sweeper_(sweeper),
        session_(std::move(session)),
        checks_forks_(checks_forks),
        done_(std::move(done)) {
    step_ = manifests().get(session_, Consistency::kLinearizable, [this](const auto& read) {
      if (!read || !read->manifest || !has_something_to_remove(*read->manifest))
        return finish(done_);
      read_ = *read;
      for (const wire::Snapshot& snapshot : manifest().forkable().snapshots()) {
        if (snapshot.dropped()) unused_.insert(snapshot.id());
      }
      list_forks_from(unused_.begin());
    });
  }

 private:
  Manifests& manifests() { return sweeper_.manifests_; }
  const wire::Manifest& manifest() const { return *read_.manifest; }

  // One key is enough for each snapshot, so a page begins with the next that has shown none.
  void list_forks_from(std::set<uint64_t>::const_iterator next) {
    if (next == unused_.end()) return remove_the_unused();
    const Catalog::Scan scan{.prefix = forks_of(session_),
                             .after = forks_of(session_, *next),
                             .limit = kForkKeysPerPage,
                             .keys_only = true,
                             .before = after_forks_of(session_, *unused_.rbegin())};
    step_ = sweeper_.catalog_.scan(scan, Consistency::kLogged, [this](const auto& page) {
      if (!page) return finish(done_);
      for (const Catalog::Item& key : page->items) {
        if (unused_.erase(fork_in(key.key, session_).snapshot) > 0) first_forks_.push_back(key);
      }
      if (page->items.empty() || page->count <= page->items.size()) return remove_the_unused();
      list_forks_from(unused_.upper_bound(fork_in(page->items.back().key, session_).snapshot));
    });
  }

  void remove_the_unused() {
    if (unused_.empty() && !manifest().forkable().snapshots().empty()) return check_forks();
    const auto edit = [this](wire::Manifest& latest) {
      using enum Manifests::EditAction;
      bool has_changed = false;
      for (const uint64_t id : unused_)
        has_changed |= remove_snapshot(latest, id, manifest().recoveries());
      if (is_retired(latest) && may_remove_manifest(latest)) return kDelete;
      return has_changed ? kSwap : kLeave;
    };
    const auto on_outcome = [this](const Result<ManifestOutcome>& outcome) {
      if (outcome && outcome->applied)
        sweeper_.runtime_.counters.add("snapshots.removed", unused_.size());
      check_forks();
    };
    step_ = manifests().update(session_, SessionId{manifest().id()}, edit, Urgency::kBackground,
                               on_outcome);
  }

  void check_forks() {
    if (!checks_forks_ || first_forks_.empty()) return finish(done_);
    const auto from = sweeper_.runtime_.random.below(first_forks_.size());
    const auto first = first_forks_.begin();
    std::rotate(first, first + static_cast<ptrdiff_t>(from), first_forks_.end());
    first_forks_.resize(std::min(first_forks_.size(), Catalog::kMaxKeysPerGet));
    std::vector<std::string> forks;
    for (const Catalog::Item& key : first_forks_) forks.push_back(fork_in(key.key, session_).name);
    step_ = manifests().get_many(forks, Consistency::kLogged, [this](const auto& reads) {
      for (size_t i = 0; reads && i < reads->size(); ++i) {
        const Result<ManifestRead>& fork = (*reads)[i];
        const Catalog::Item& key = first_forks_[i];
        if (fork && !(fork->manifest && reference_of(*fork->manifest) == key.key))
          return erase(key);
      }
      finish(done_);
    });
  }

  void erase(const Catalog::Item& key) {
    const auto on_erased = [this](const Result<bool>& is_gone) {
      if (is_gone && *is_gone) sweeper_.sweep_soon(session_, /*checks_forks=*/true);
      finish(done_);
    };
    step_ = sweeper_.catalog_.erase_unread(key.key, key.changed_at, {Catalog::kProofKey, "1"},
                                           on_erased);
  }

  SnapshotSweeper& sweeper_;
  const std::string session_;
  const bool checks_forks_;
  std::function<void()> done_;
  ManifestRead read_;
  std::set<uint64_t> unused_;               // Dropped, and no key of theirs has been seen.
  std::vector<Catalog::Item> first_forks_;  // One key for each of the other dropped ones.
  Pending step_;
};

void SnapshotSweeper::sweep_soon(const std::string& session, bool checks_forks) {
  if (waiting_.size() >= kMaxSweepsWaiting) return;
  const auto [entry, is_new] = waiting_.try_emplace(session, checks_forks);
  entry->second |= checks_forks;
  if (!is_new) return;
  queue_.emplace_back(runtime_.clock.now() + kSnapshotsSweptAfter, session);
  if (!timer_) wake_after(kSnapshotsSweptAfter);
}

void SnapshotSweeper::wake_after(Duration pause) {
  timer_ = runtime_.clock.after(pause, [this] {
    const Pending finished = std::move(timer_);
    start_some();
  });
}

void SnapshotSweeper::start_some() {
  while (!queue_.empty() && sweeps_.size() < kSweepsAtOnce) {
    const auto [due, session] = queue_.front();
    if (due > runtime_.clock.now()) return wake_after(due - runtime_.clock.now());
    queue_.pop_front();
    const bool checks_forks = waiting_.extract(session).mapped();
    // The one that is under way may have read too early.
    if (sweeps_.contains(session)) {
      sweep_soon(session, checks_forks);
      continue;
    }
    sweeps_[session] =
        std::make_unique<Sweep>(*this, session, checks_forks, [this, name = session] {
          const auto finished = sweeps_.extract(name);
          start_some();
        });
  }
}

}  // namespace shardkeep

// Frees whole holdings that no manifest can name any more (R13). The manifest cache only suggests
// candidates. Nothing is freed without a proof, which is read from the catalog in a transaction
// that writes. For a deletion, the deleter's own transaction will do.
#pragma once

#include <deque>
#include <set>
#include <string>
#include <vector>

#include "core/holder/drop_notes.h"
#include "core/holder/held_fragments.h"
#include "core/holder/manifest_cache.h"

namespace shardkeep {

class GarbageCollector {
 public:
  GarbageCollector(Peers& peers, NodeId self, Storage& store, ManifestCache& cache,
                   Manifests& manifests, const Membership& membership, const HeldFragments& held);

  // Hands the hint to the cache, or else acts on it.
  void hear(const wire::ManifestChanged& hint);
  // Asks for a proof about the session soon, whatever the cache says.
  void suspect(const std::string& session);
  // It is asked about each holding that has been proved garbage, and again later if it says no.
  void free_only_if(std::function<bool(HoldingKey)> may_free) { may_free_ = std::move(may_free); }

 private:
  // A holding as it was before a proof was requested. The proof covers only this state.
  struct HoldingSnapshot {
    HoldingKey key;
    uint64_t generation = 0;
    bool used = false;
    bool overdue = false;
    bool spared = false;            // See sparing.h.
    bool creation_refused = false;  // etcd will no longer create its session.
    bool leaves_stub = false;       // Only its records are freed.
  };

  bool proves_a_deletion(const wire::ManifestChanged& hint) const;
  void run_soon();
  void run_after(Duration pause);
  Duration usual_pause() const;
  bool has_a_backlog() const;
  std::vector<std::string> next_to_prove();
  bool consider(const std::string& session);  // Returns whether it has become a candidate.
  void run_round();
  void sweep();
  std::vector<HoldingKey> votes_to_shrink(const std::string& session) const;
  void shrink_votes(const std::string& session);
  bool has_a_vote_to_complete(const std::string& session) const;
  void complete_vote(HoldingKey key, const wire::Manifest& proven);
  bool seems_to_have_garbage(const std::string& session) const;
  using Snapshots = std::vector<std::vector<HoldingSnapshot>>;  // By session.
  void refuse_late_creates(const std::vector<std::string>& sessions, Snapshots snapshots,
                           size_t from);
  bool awaits_creation(const HoldingSnapshot& snapshot) const;
  void prove(const std::vector<std::string>& sessions, const Snapshots& snapshots);
  void collect(const std::string& session, const std::vector<HoldingSnapshot>& snapshots,
               const ManifestRead& proof);
  void check_that_it_may_go(HoldingKey key, const HoldingState& state,
                            const ManifestRead& proof) const;
  void free_some();
  void end_round();
  bool still_holds(const HoldingSnapshot& snapshot) const;
  std::vector<HoldingSnapshot> snapshots_of(const std::string& session) const;
  bool is_given_up_for_a_drain(const HoldingSnapshot& snapshot,
                               const wire::Manifest& manifest) const;
  bool is_garbage(const HoldingSnapshot& snapshot, const ManifestRead& read) const;

  Runtime runtime_;
  NodeId self_;
  Storage& store_;
  ManifestCache& cache_;
  Manifests& manifests_;
  const Membership& membership_;
  const HeldFragments& held_;
  DropNotes drop_notes_;
  std::function<bool(HoldingKey)> may_free_ = [](HoldingKey) { return true; };
  std::set<std::string> candidates_;    // These seemed to have garbage, or are suspects.
  std::set<std::string> suspects_;      // The candidates that get a proof whatever the cache says.
  std::deque<HoldingSnapshot> proven_;  // Garbage that is yet to be freed.
  std::vector<std::string> last_proven_;  // Empty unless a round waits for that.
  std::set<uint64_t> removed_;  // Sessions that would be spared, but were deleted in this epoch.
  std::string swept_up_to_;
  std::string unsettled_swept_up_to_;
  std::string proven_up_to_;
  bool idle_ = true;
  bool may_hurry_ = false;    // It is in a pause that a backlog ends.
  bool was_in_vain_ = false;  // The last proof has failed, or has freed nothing.
  Pending step_;
  Pending freeing_;
  Pending subscription_;
};

}  // namespace shardkeep

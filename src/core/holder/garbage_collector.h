// Frees whole holdings that no manifest can name any more (R13). The cache only raises suspicions:
// nothing goes without a proof, read from the catalog by a transaction that writes.
#pragma once

#include <deque>
#include <set>
#include <string>
#include <vector>

#include "core/holder/manifest_cache.h"

namespace shardkeep {

class Collector {
 public:
  // All nodes together ask for at most about 200 proofs a second, however large the fleet.
  static constexpr size_t kSessionsPerPatrol = 32;
  static constexpr size_t kSessionsPerProof = 32;
  // Requests are served between these steps.
  static constexpr size_t kRecordsFreedPerStep = 512;
  static constexpr Duration kPausePerMember = 5ms;
  static constexpr Duration kIdlePause = 5s;
  // How long the first extent of a session waits for the session to be created.
  static constexpr Duration kPatienceForCreation = 10min;

  Collector(Runtime runtime, NodeId self, Storage& store, ManifestCache& cache,
            Manifests& manifests, const Membership& membership);

  // Asks for a proof about the session soon, whatever the cache says.
  void suspect(const std::string& session);

 private:
  // A holding as it was before a proof was asked for. The proof is about this, and nothing later.
  struct Claim {
    HoldingKey key;
    uint64_t tenure = 0;
    bool used = false;
    bool overdue = false;
  };

  void look_soon();
  void look_after(Duration pause);
  Duration usual_pause() const;
  void look();
  void patrol();
  bool seems_to_have_garbage(const std::string& session) const;
  void prove(const std::vector<std::string>& sessions);
  void collect(const std::string& session, const std::vector<Claim>& claims,
               const ManifestRead& proof);
  void free_some();
  bool still_holds(const Claim& claim) const;
  std::vector<Claim> claims_of(const std::string& session) const;
  bool is_garbage(const Claim& claim, const ManifestRead& read) const;

  Runtime runtime_;
  NodeId self_;
  Storage& store_;
  ManifestCache& cache_;
  Manifests& manifests_;
  const Membership& membership_;
  std::set<std::string> suspects_;  // All were held when they were added.
  std::set<std::string> littered_;  // These seemed to have garbage, or are to be looked at.
  std::deque<Claim> proven_;        // Garbage that is yet to be freed.
  std::string patrolled_up_to_;
  bool idle_ = true;
  Pending step_;
  Pending subscription_;
};

}  // namespace shardkeep

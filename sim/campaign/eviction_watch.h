// Notices evictions on the network, and checks that none comes too soon after a use.
//
// An eviction begins when a node sends a deletion mark for an evictable session that no client has
// tried to delete. Other sessions are not watched, so that for them the oracle takes an eviction
// for what it would be: a session that vanished. A session that has lost its majority for good can
// have no such mark, so its eviction begins with the deletion itself. The watch counts those votes.
// The expiry of a session that has an oracle counts as an eviction too.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "sim/campaign/verdict.h"
#include "sim/cluster/cluster.h"

namespace shardkeep::sim {

class EvictionWatch {
 public:
  EvictionWatch(Cluster& cluster, Verdict& verdict);

  // `begun` runs at most once for each session of that name. The eviction may still be called off.
  void on_eviction(const std::string& name, std::function<void()> begun);
  // For a create, a write, a resume, a fork or a touch that has succeeded.
  void note_use(SessionId id, Duration began);
  // While the operator accepts a rollback of etcd, which ends the votes of every session.
  void begin_a_rollback();
  void end_a_rollback() { is_rolling_back_ = false; }
  // A node whose clock runs fast may be early by as much.
  void allow_skew(int64_t ppm) { max_skew_ppm_ = ppm; }

 private:
  struct Session {
    std::string name;
    wire::Extent open;
    uint32_t recoveries = 0;
    Duration least_idle{};
    bool is_being_evicted = false;
    bool is_being_removed = false;  // By a client.
    std::optional<Duration> used_at;
    std::optional<Duration> evicted_at;
  };

  void on_manifest(const wire::Manifest& manifest);
  void on_request(const Packet& packet);
  void on_reply(const Packet& packet);
  bool has_lost_its_quorum(const Session& session);
  void on_commit(const KvTxn& txn);
  void check(const Session& session);

  Cluster& cluster_;
  Verdict& verdict_;
  int64_t max_skew_ppm_ = 0;
  bool is_rolling_back_ = false;
  std::map<SessionId, Session> sessions_;
  std::map<ExtentId, SessionId> session_of_;
  std::map<ExtentId, std::set<uint32_t>> lost_votes_;  // The slots that have said so.
  std::map<std::string, SessionId> live_;              // By name.
  std::map<std::string, std::function<void()>> listeners_;
};

}  // namespace shardkeep::sim

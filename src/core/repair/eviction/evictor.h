// Evicts sessions when memory is short (R12). Each node that lacks memory picks the longest idle of
// the evictable sessions that it holds, and asks their stewards to delete them. A steward does that
// as it would expire them, so a use that comes first saves the session.
//
// The asking node remembers nothing of its requests. A session stays at the head of its list until
// it has been freed, so each round counts it again, and picks no other in its place. For the same
// reason, nodes that hold the same sessions together evict only what one of them would.
#pragma once

#include <map>
#include <string>

#include "core/repair/eviction/idle_sessions.h"
#include "core/repair/eviction/remains.h"

namespace shardkeep::repair {

class Evictor {
 public:
  explicit Evictor(RepairContext& ctx);

  void on_accept(const std::string& session) { idle_.on_accept(session); }
  void on_touch(const std::string& session) { idle_.on_touch(session); }
  void on_health(bool has_a_node_lost_its_votes) { idle_.on_health(has_a_node_lost_its_votes); }

  // Call this when no new extent could be placed for a tenant, whose sessions have this prefix. If
  // `at_quota`, the cluster itself may have room. Ends with whether memory is being freed, so
  // that the caller should wait and try again.
  [[nodiscard]] Pending make_room(const std::string& prefix, bool at_quota,
                                  std::function<void(bool)> done);

  // The other nodes' side of that.
  wire::Reply answer(const wire::MakeRoom& shortage);

  // The steward's side.
  wire::Reply answer(const wire::Evict& request);

  void report(const std::string& session, wire::RepairReport& report) const {
    idle_.report(session, report);
  }

 private:
  struct Attempt {
    Pending step;
    Pending deadline;
  };

  void on_manifest(const std::string& session);
  Duration round_pause() const;
  void run_round_later();
  void run_round();
  bool make_room_here(const std::string& prefix, bool at_quota);
  bool evict(const std::string& prefix, uint64_t bytes, size_t sessions);
  bool can_evict(const std::string& session);
  bool has_lately_evicted(const std::string& prefix);
  void ask_steward(const std::string& session);
  void on_reply(const std::string& session, SessionId id, const wire::Reply& reply);
  void begin_deletion(const std::string& session, const IdleSession& idle);
  void on_deletion(const std::string& session, SessionId id, const Status& spared);

  RepairContext& ctx_;
  IdleSessions idle_;
  std::map<std::string, Pending> requests_;   // To stewards.
  std::map<std::string, Attempt> deletions_;  // As a steward, or of remains.
  // For sessions that were lately evicted, the time by which all their holders should have freed
  // them.
  std::map<std::string, Time> freed_by_;
  Pending round_;  // Null while this node holds no evictable session.
  Pending subscription_;
};

}  // namespace shardkeep::repair

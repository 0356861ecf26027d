// Sessions with a time to live, beside the workload's. One client uses them now and then, changes
// that time, and never removes them. So every deletion in etcd is an expiry, and is checked against
// their last use.
#pragma once

#include <deque>
#include <list>

#include "sim/campaign/oracle.h"
#include "sim/campaign/seed_config.h"

namespace shardkeep::sim {

class Mortals {
 public:
  Mortals(OracleContext& ctx, const SeedConfig& config);
  ~Mortals();

  void start() { act_later(); }
  void stop() { next_action_.reset(); }

  // Empty, or a session that should have expired and has not. It removes those that never will:
  // they may have no time to live, or are reported as lost while some node may have a part of them.
  std::string overdue();
  void remove_the_lost();                 // By the same rule.
  void remove_those_whose_end_is_lost();  // Only those, as reported, and only if they have remains.
  // Whether such a removal has needed nodes to be forgotten, since the last call.
  bool take_need_to_forget() { return std::exchange(has_met_the_dead_, false); }

 private:
  // A time to live that may be in force. Zero is none.
  struct Setting {
    Duration ttl{};
    std::optional<Duration> returned_at;  // Of its call.
  };
  struct Session {
    std::string name;
    std::list<Setting> settings;
    std::weak_ptr<Handle> handle;
    std::weak_ptr<Handle> deposed;
    std::optional<Duration> used_at;  // When the latest call that succeeded began.
    std::optional<Duration> expired_at;
    bool is_given_up = false;
  };

  void act_later();
  void create();
  void use(Session& session);
  std::chrono::milliseconds draw_ttl();
  void set_ttl(Session& session, Handle& handle);
  void note_use(Session& session, Duration began);
  void on_commit(const KvTxn& txn);
  void check(const Session& session);
  void remove_if_immortal(Session& session);
  void give_up(Session& session);
  bool may_have_remains(const wire::Manifest& manifest);

  OracleContext& ctx_;
  Cluster& cluster_;
  const SeedConfig& config_;
  Client& client_;
  Random random_;
  std::deque<Session> sessions_;
  Pending next_action_;
  bool has_met_the_dead_ = false;
};

// Whether some node's report names the session as one that repair cannot fix.
bool is_reported(Cluster& cluster, const std::string& session);

}  // namespace shardkeep::sim

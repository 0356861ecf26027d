// The clients' calls. Clients do not coordinate: any of them resumes, opens or removes any session
// at any time, and a handle stays in use long after it has been fenced.
#pragma once

#include <deque>
#include <vector>

#include "sim/campaign/oracle.h"
#include "sim/campaign/seed_config.h"

namespace shardkeep::sim {

class Workload {
 public:
  struct Session {
    Session(OracleContext& ctx, std::string name) : oracle(ctx, std::move(name)) {}

    Oracle oracle;
    std::vector<TrackedHandlePtr> handles;  // The newest is last.
    std::map<const KnownSnapshot*, TrackedHandlePtr> snapshot_handles;
    bool thought_to_exist = false;
  };

  Workload(OracleContext& ctx, const SeedConfig& config);
  ~Workload();

  void start();
  void stop() { next_action_.reset(); }
  bool is_quiet() const;

  std::deque<Session>& sessions() { return sessions_; }

 private:
  // These bound the model's work. Writes can get stuck in doubt, and then a resume clears them.
  static constexpr size_t kMaxUnsettledForWrites = 7;
  static constexpr size_t kMaxUnsettledForNames = 3;

  void act_later();
  void act(Session& session, Action action);
  bool may_compete(const Session& session) const;
  void create(Session& session, Client& client);
  void act_on_snapshots(Session& session, Client& client, Action action);
  void take_snapshot(Session& session);
  void read_snapshot(Session& session, KnownSnapshot& known, Client& client);
  void stream_on_every_client(KnownSnapshot& known);
  KnownSnapshot* pick_snapshot(Session& session, bool with_known_blocks);
  void read_through(Oracle& oracle, const TrackedHandlePtr& tracked, Action action);
  void take_turn(Session& session, Client& client);
  void claim(Session& session);
  void follow(Session& session, Client& client);
  void await_changes(Session& session, const TrackedHandlePtr& tracked, int times);
  void act_through(Session& session, const TrackedHandlePtr& tracked, Action action);
  void write(Session& session, const TrackedHandlePtr& tracked, Edit::Kind kind);
  void write_pipeline(Session& session, const TrackedHandlePtr& tracked);
  Edit draw_edit(const Log& log, Edit::Kind kind);
  Edit draw_commit(const Log& log);
  void spoil(const Log& log, Edit& edit);
  void close(Session& session, const TrackedHandlePtr& tracked);
  Oracle::ThenWithHandle keep(Session& session);
  TrackedHandlePtr pick_handle(Session& session, bool owner);
  std::string name_from(std::string name) const;
  Duration draw_timeout();

  OracleContext& ctx_;
  const SeedConfig& config_;
  Random random_;
  std::deque<Session> sessions_;
  int names_given_ = 0;
  Pending next_action_;
};

}  // namespace shardkeep::sim

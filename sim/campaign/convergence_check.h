// Checks what must become true without intervention, once the faults have healed.
#pragma once

#include "sim/campaign/mortals.h"
#include "sim/campaign/workload.h"

namespace shardkeep::sim {

class ConvergenceCheck {
 public:
  ConvergenceCheck(OracleContext& ctx, const SeedConfig& config, Workload& workload);

  // Calls end, redundancy returns, owners work again, and a resume finds every block.
  void after_round();
  // Memory holds only what is live, and nothing at all once the sessions are removed.
  void at_end(Mortals& mortals);

  // False if there is a violation, or the time is up.
  bool run_until(const std::function<bool()>& done, Duration limit);
  // The same, but it tests only now and then, and less often as time goes by.
  bool holds_within(Duration limit, const std::function<bool()>& test);
  // Whether some node is more than half full, which excuses repair that does not finish.
  bool is_short_of_memory();
  bool forget_the_dead();

 private:
  using Session = Workload::Session;

  static constexpr Duration kCallTimeout = 20s;
  static constexpr Duration kTimeToRepair = 30min;
  static constexpr Duration kTimeToFree = 30min;

  void check_session(Session& session);
  void forgive();
  bool refresh(Session& session, const TrackedHandlePtr& observer);
  std::string shortfall(Session& session, const TrackedHandlePtr& observer);
  std::string garbage(Session& session, const TrackedHandlePtr& observer);
  void try_owner(Session& session, const TrackedHandlePtr& owner);
  std::string overfull_extent(Session& session, const TrackedHandlePtr& owner);
  bool is_full(const Handle& handle);
  bool has_lost_blocks(Oracle& oracle, const TrackedHandlePtr& handle);
  Result<TrackedHandlePtr> await_report(Session& session, bool as_owner, Error loss);
  void salvage(Session& session);
  void recover(Session& session, const Log& salvaged, const wire::Manifest& before);
  void remove(Session& session);
  std::string remains();

  std::vector<KnownSnapshot*> list_snapshots(Session& session);
  TrackedHandlePtr open_snapshot(KnownSnapshot& known);
  void drop(KnownSnapshot& known);
  void check_snapshots(Session& session);
  void check_snapshot(KnownSnapshot& known, const TrackedHandlePtr& tracked);
  void try_snapshots(Session& session, const TrackedHandlePtr& owner);
  bool goes_beyond_tolerance() const;
  std::string shared_garbage();
  void take_families_apart();
  void read_all(Session& session);

  // These retry after an inconclusive answer, a limited number of times.
  Status retry(const std::string& what, const std::function<void(Oracle::Then)>& call);
  Result<TrackedHandlePtr> get_handle(Session& session, bool as_owner);
  // `problem` is empty once all is well.
  void await(Duration limit, const std::function<std::string()>& problem);

  OracleContext& ctx_;
  Cluster& cluster_;
  const SeedConfig& config_;
  Workload& workload_;
  int names_given_ = 0;
};

}  // namespace shardkeep::sim

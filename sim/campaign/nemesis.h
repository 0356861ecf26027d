// Injects a seed's faults, and heals each after a while.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "sim/campaign/fault_ledger.h"
#include "sim/campaign/operator.h"
#include "sim/campaign/seed_config.h"

namespace shardkeep::sim {

class Nemesis {
 public:
  Nemesis(Cluster& cluster, const SeedConfig& config, FaultLedger& ledger, Operator& op);

  void start();
  // Heals everything at once.
  void stop();

 private:
  struct ActiveFault {
    std::function<void()> heal;
    Pending timer;
  };

  void keep_etcd_busy();
  void inject_later();
  void inject_at_critical_step(const Packet& packet);
  // At `target` if the fault suits that host, else at any.
  void inject(Fault fault, Host* target);

  void crash(Node& node, Fault how);
  void roll_back(Node& one);
  void restart_cleanly(Node& node);
  void restart_all();
  void retire(Node& node);
  void drain(const std::string& name);
  void cause_disaster();
  void cut_power(const std::string& rack, Duration length);
  void cut_power(Node& node, Duration length);
  void black_out();
  void cut_off(const std::string& rack, Duration length);
  void flap(const std::string& rack, int times);
  void pause(Process& process);
  void slow_down(Host& host);
  void partition();
  void filter(Host& host);
  void delay_changes();
  void hide_headers();
  void degrade_network();
  void corrupt(Node& node);
  void take_out_etcd_members();

  void draw_latencies_of_disks();
  void cut_power_widely();
  void stall_disk(Node& node);
  void fail_a_flush(Node& node);
  void put_back_an_old_disk(Node& node);
  void rot_disk(Node& node);

  // These return whether the round's limit on faults allows this one, and if so enter it in the
  // ledger.
  bool may_restart(const Node& node);
  // A disk keeps the votes, so that excuses nothing (R18).
  bool may_reboot(const Node& node) { return node.has_disk() || may_restart(node); }
  bool may_restart_intact(const Node& node);
  bool may_destroy(Node& node);
  bool is_free(const Node& node) const { return !taken_down_.contains(node.host().index); }
  void keep_down(Node& node, Duration length, std::function<void()> bring_back);

  void heal_later(std::function<void()> heal) { heal_later(draw_length(), std::move(heal)); }
  void heal_later(Duration length, std::function<void()> heal);
  void heal_later(GatePtr gate);
  void heal(uint64_t number);
  Duration draw_length();
  int64_t draw_skew();
  std::optional<wire::Extent> some_extent();
  std::vector<Host*> some_hosts();
  std::vector<Host*> hosts_in(const std::string& rack);

  Cluster& cluster_;
  const SeedConfig& config_;
  FaultLedger& ledger_;
  Operator& operator_;
  Trace& trace_;
  Random random_;
  Pending next_foreign_write_;
  Pending next_fault_;  // Null while stopped.
  Pending targeted_fault_;
  std::map<uint64_t, ActiveFault> active_faults_;
  uint64_t faults_made_ = 0;
  std::set<size_t> taken_down_;      // Nodes, by their hosts' indexes.
  std::set<size_t> damaged_tables_;  // Likewise. The next start of each costs it its votes.
  std::map<size_t, std::pair<NodeId, Memory>> old_memories_;
};

}  // namespace shardkeep::sim

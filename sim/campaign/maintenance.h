// A procedure that the operator carries out on one node or rack after another, once a seed's faults
// are over. The operator relies on one of the two signals of docs/operating/maintenance.md, either
// `ok-to-stop` before each step or `/readyz` after it, and goes on the moment that it allows. None
// of this enters the fault ledger, so it excuses no loss.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "sim/campaign/convergence_check.h"
#include "sim/campaign/operator.h"

namespace shardkeep::sim {

class Maintenance {
 public:
  Maintenance(OracleContext& ctx, const SeedConfig& config, Operator& op, Workload& workload,
              Mortals& mortals, ConvergenceCheck& convergence);

  void run();

 private:
  // The nodes that are changed together: one node, or those of a rack.
  struct Batch {
    std::vector<Node*> nodes;
    bool is_a_rack = false;

    std::string name() const { return is_a_rack ? nodes.front()->rack() : nodes.front()->name(); }
  };
  // Acts on a node that has been stopped, and returns the node that runs in its place.
  using Change = std::function<Node&(Node&)>;

  void choose_batches();
  void carry_out(Procedure procedure);
  // These return false if the operator had to give up.
  bool in_turn(const Change& change, const Change& undo = nullptr);
  bool replace_after_starting_successors();
  bool replace_after_draining(const Batch& batch);
  bool await_ok_to_stop(const Batch& batch);
  bool await_ready(const std::vector<Node*>& nodes);
  bool await_signal(const std::string& what, const std::function<bool(Duration)>& wait);

  Node& reboot(Node& node, size_t arena_bytes);
  Node& rename(Node& node);
  Node& move(Node& node);
  Node& misconfigure(Node& node);
  Node& start_as_new_if_refused(Node& node);
  bool is_called_empty(const Batch& batch);
  void stop(const std::vector<Node*>& nodes);
  void switch_off(Node& node);
  void forget(const Node& node) { forget(node.name()); }
  void forget(const std::string& name);
  void work_a_little();
  void wait(Duration span);

  OracleContext& ctx_;
  Cluster& cluster_;
  const SeedConfig& config_;
  Operator& operator_;
  Workload& workload_;
  Mortals& mortals_;
  ConvergenceCheck& convergence_;
  Trace& trace_;
  Random random_;
  std::vector<Batch> batches_;
  std::vector<std::string> former_names_;  // Of machines that have joined anew, until forgotten.
  Pending end_of_work_;
};

}  // namespace shardkeep::sim

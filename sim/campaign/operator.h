// The commands of a simulated operator, who sees the cluster only as the `shardkeep` program does.
#pragma once

#include <set>
#include <string>

#include "sim/campaign/fault_ledger.h"

namespace shardkeep::sim {

class Operator {
 public:
  Operator(Cluster& cluster, FaultLedger& ledger);

  // Of a node or of a rack. These return at once, and retry until etcd has the change.
  void drain(const std::string& name);
  void undrain(const std::string& name) { wanted_.erase(name); }

  // These run the world until they have an answer.
  bool forget(const std::string& node);
  bool is_ok_to_stop(const std::string& name);
  // Whether `shardkeep status` says that this drained node or rack is empty.
  bool is_called_empty(const std::string& name);

 private:
  void check_and_steer();
  wire::Reply ask_any_node(const wire::Request& request);
  Process& process();

  Cluster& cluster_;
  FaultLedger& ledger_;
  std::set<std::string> wanted_;
  std::shared_ptr<void> disruption_;  // With a rack drained, there may be too few for a new extent.
  Pending timer_;
  Process* process_ = nullptr;
};

}  // namespace shardkeep::sim

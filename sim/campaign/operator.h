// A simulated operator that drains and undrains nodes, and retries until etcd has the change.
#pragma once

#include <set>
#include <string>

#include "sim/campaign/fault_ledger.h"

namespace shardkeep::sim {

class Operator {
 public:
  Operator(Cluster& cluster, FaultLedger& ledger);

  // Of a node or of a rack.
  void drain(const std::string& name);
  void undrain(const std::string& name) { wanted_.erase(name); }

 private:
  void check_and_steer();

  Cluster& cluster_;
  FaultLedger& ledger_;
  std::set<std::string> wanted_;
  std::shared_ptr<void> disruption_;  // With a rack drained, there may be too few for a new extent.
  Pending timer_;
};

}  // namespace shardkeep::sim

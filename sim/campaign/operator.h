// The commands of a simulated operator, who sees the cluster only as the `shardkeep` program does.
#pragma once

#include <set>
#include <string>

#include "sim/cluster/cluster.h"

namespace shardkeep::sim {

class Operator {
 public:
  explicit Operator(Cluster& cluster) : cluster_(cluster) {}

  // Of a node or of a rack. These return at once, and retry until etcd has the change.
  void drain(const std::string& name);
  void undrain(const std::string& name) { wanted_.erase(name); }

  // These run the world until they have an answer.
  bool forget(const std::string& node);
  bool is_ok_to_stop(const std::string& name, bool holds_place = false);
  // Whether `shardkeep status` says that this drained node or rack is empty.
  bool is_called_empty(const std::string& name);

 private:
  void check_and_steer();
  wire::Reply ask_any_node(const wire::Request& request);
  Process& process();

  Cluster& cluster_;
  std::set<std::string> wanted_;
  Pending timer_;
  Process* process_ = nullptr;
};

}  // namespace shardkeep::sim

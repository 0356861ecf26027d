// Takes a cluster over from nodes of an earlier wire version (R15).
//
// Nodes of two versions take each other for dead, so only one version may use etcd: the one that
// the cluster's id names. A node of a later one raises that once more members answer in its own
// version than in another. So one node that was upgraded by mistake leaves the cluster alone, and
// one that was left behind can neither hold the upgrade up nor change anything afterwards.
#pragma once

#include <string>
#include <vector>

#include "core/catalog/catalog.h"
#include "wire/transport.h"

namespace shardkeep {

class Upgrade {
 public:
  Upgrade(Runtime runtime, Transport& transport, Catalog& catalog, NodeId self);

  // Empty, or why this node does not serve.
  const std::string& alarm() const { return alarm_; }

 private:
  void look();
  void ask(const KvPage& members);
  void decide();
  void raise_the_version();
  void wait(std::string why);
  void end();

  Runtime runtime_;
  Transport& transport_;
  Catalog& catalog_;
  const NodeId self_;
  KvPage id_page_;
  size_t unanswered_ = 0;
  size_t of_this_version_ = 0;
  std::vector<std::string> of_other_versions_;  // Names.
  std::string alarm_;
  std::vector<Pending> calls_;
  Pending step_;
};

}  // namespace shardkeep

// How a cluster comes to be (R15). Only `shardkeep found` does this, and never a node.
//
// The keys, under shardkeep/<cluster name>/:
//   id         the wire version, the cluster's id, and after a rollback its epoch (epoch_record.h)
//   <id>/...   everything else, so a node that is pointed at the wrong etcd can harm nothing there
#pragma once

#include <string>
#include <string_view>

#include "base/ids.h"
#include "core/catalog/epoch_record.h"
#include "core/catalog/kv.h"
#include "wire/cluster.pb.h"

namespace shardkeep {

inline constexpr std::string_view kSettingsKey = "settings";

std::string id_key(std::string_view cluster_name);
std::string key_prefix(std::string_view cluster_name, ClusterId cluster);

struct Founding {
  std::string name;
  ClusterId id{};
  wire::ClusterSettings settings = {};

  // It changes nothing if etcd has a cluster of that name, so it may be sent any number of times.
  KvTxn txn() const;
  // The settings of the cluster with this name and id, or kExists if another has the name.
  Result<wire::ClusterSettings> outcome(const KvReply& reply) const;
};

}  // namespace shardkeep

// A copy of the member list in the node's folder. A snapshot of etcd lacks the nodes that joined
// after it, and only those may know of a forced recovery (R8). So after a restore a node lists the
// members that it remembers, and they count as down until they start or are forgotten.
#pragma once

#include "core/catalog/membership.h"
#include "core/server/identity.h"
#include "core/store/storage.h"

namespace shardkeep {

class Roster {
 public:
  Roster(IdentityStore& disk, const Storage& store, Membership& membership);

  // Once the node is ready: lists what it remembers, if etcd has been restored.
  void recall();
  // Does that too, and then writes the present members down if they have changed.
  void save();

 private:
  IdentityStore& disk_;
  const Storage& store_;
  Membership& membership_;
  wire::StoredRoster stored_;  // It has members only until they have been recalled.
  uint64_t seen_version_ = 0;
  uint64_t saved_digest_ = 0;
};

}  // namespace shardkeep

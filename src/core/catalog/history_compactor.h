// Keeps etcd's history short. Nothing here reads old revisions, and etcd keeps them all unless it
// is told to compact.
#pragma once

#include "core/catalog/catalog.h"
#include "core/catalog/membership.h"

namespace shardkeep {

// Every node has one, but only those of the first few members that are up do the work.
class HistoryCompactor {
 public:
  HistoryCompactor(Runtime runtime, Catalog& catalog, const Membership& membership);

 private:
  void tick();
  bool is_our_job() const;
  void compact();

  Runtime runtime_;
  Catalog& catalog_;
  const Membership& membership_;
  Revision seen_ = 0;  // etcd's revision one period ago.
  Revision compacted_ = 0;
  Pending timer_;
  Pending reading_;
  Pending compacting_;
};

}  // namespace shardkeep

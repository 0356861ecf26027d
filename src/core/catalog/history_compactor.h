// Keeps etcd's history short. Nothing here reads old revisions, and etcd forgets none unless told.
#pragma once

#include "core/catalog/catalog.h"
#include "core/catalog/membership.h"

namespace shardkeep {

// Every node has one. Those of the first few members that are up do the work.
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
  Revision seen_ = 0;  // A period ago.
  Revision compacted_ = 0;
  Pending timer_;
  Pending reading_;
  Pending compacting_;
};

}  // namespace shardkeep

// Keeps a stamp of the node's disk in etcd, so that an old copy of the disk shows (R17).
// spec/stamp.pml checks the order of the steps.
#pragma once

#include "core/catalog/catalog.h"
#include "core/disk/disk_store.h"

namespace shardkeep {

class Stamper {
 public:
  Stamper(Runtime runtime, Catalog& catalog, disk::DiskStore& store, NodeId self,
          std::function<bool()> has_registered, std::function<void()> on_doubt);

  // Hurries the next stamps. Once it `has_renewed`, the disk passes for an old copy with any
  // snapshot of etcd from before the call.
  using Ticket = uint64_t;
  Ticket renew();
  bool has_renewed(Ticket ticket) const { return committed_draws_ >= ticket; }

 private:
  void draw();
  void swap();
  void wait_for_votes();

  Runtime runtime_;
  Catalog& catalog_;
  disk::DiskStore& store_;
  const std::function<bool()> has_registered_;
  const std::function<void()> on_doubt_;
  const std::string key_;
  bool is_idle_ = false;
  uint64_t draws_ = 0;
  uint64_t committed_draws_ = 0;
  uint64_t wanted_draws_ = 0;
  std::optional<uint64_t> covered_;  // The commit of the last vote before the latest stamp.
  Pending step_;
};

}  // namespace shardkeep

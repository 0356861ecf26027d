// Finds out whether etcd has a session, which proves that the cluster has once had enough racks
// (R15). The members cannot always show that, since a reinstalled machine overwrites its record.
#pragma once

#include "core/catalog/manifests.h"

namespace shardkeep {

class SessionWatch {
 public:
  explicit SessionWatch(Manifests& manifests) : manifests_(manifests) {}

  bool has_seen_one() const { return has_seen_one_; }

  // Asks etcd, unless that is under way.
  void look() {
    if (reading_) return;
    reading_ = manifests_.list("", "", [this](const Result<wire::Names>& names) {
      has_seen_one_ |= names && !names->names().empty();
      reading_ = nullptr;
    });
  }

 private:
  Manifests& manifests_;
  bool has_seen_one_ = false;
  Pending reading_;
};

}  // namespace shardkeep

// What runs in a node while it serves: one incarnation's roles, and the routing between them.
#pragma once

#include <list>

#include "core/catalog/history_compactor.h"
#include "core/catalog/manifests.h"
#include "core/catalog/membership.h"
#include "core/catalog/write_probe.h"
#include "core/gateway/gateway.h"
#include "core/holder/garbage_collector.h"
#include "core/holder/holder.h"
#include "core/holder/manifest_cache.h"
#include "core/holder/recovery_fence.h"
#include "core/repair/repair.h"
#include "core/repair/steward/readiness.h"

namespace shardkeep {

class Roles {
 public:
  // The catalog is open, and `self` carries the incarnation.
  Roles(Runtime runtime, Transport& transport, Catalog& catalog, Storage& store,
        const wire::Member& self, uint32_t repair_batch_records);

  bool ready() const { return membership_.ready(); }
  const wire::Safety* held_up_by() const { return readiness_.held_up_by(); }
  size_t fleet_size() const { return membership_.member_list().by_name().size(); }
  const ManifestCache& cache() const { return cache_; }
  void add_to(wire::NodeReport& report) const;

  Bytes receive_buffer_for(const wire::Request& request, size_t size);
  void handle(const wire::Request& request, const Bytes& payload, Responder respond);

 private:
  void list_when_idle(const wire::Request& request, Responder respond);

  Runtime runtime_;
  Storage& store_;
  Context client_;  // For the node's own calls. All roles share its verdicts on peers.
  Membership membership_;
  Manifests manifests_;
  Gateway gateway_;
  HistoryCompactor compactor_;
  WriteProbe write_probe_;
  Holder holder_;
  ManifestCache cache_;
  RecoveryFence recovery_fence_;
  GarbageCollector collector_;
  repair::Repair repair_;
  repair::Readiness readiness_;
  std::list<Pending> listings_;
};

}  // namespace shardkeep

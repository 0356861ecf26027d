// Nodes that disagree about a rollback of etcd do not talk to each other. Their revisions, settings
// and hints belong to different histories, so each takes the other for switched off.
#pragma once

#include "core/catalog/catalog.h"
#include "wire/transport.h"

namespace shardkeep::epoch {

// The node's epoch, and whether it has noticed a rollback since that began.
inline uint64_t era_of(const CatalogStamp& stamp) {
  return stamp.went_back ? ~stamp.epoch : stamp.epoch;
}

// A request without an era is a client's, or that of a node which has never met a rollback. Such a
// node may ask what any client may. But its revisions must not pass into a later era.
inline bool is_from_another_era(const wire::Request& request, const CatalogStamp& own) {
  const bool counts = request.from_era() != 0 || request.has_gossip() || request.has_admit() ||
                      request.has_manifest_changed() || request.has_commit();
  return counts && request.from_era() != era_of(own);
}

// States the node's era in every request that it sends. That takes a copy, except in the first era.
class EraTransport final : public Transport {
 public:
  EraTransport(Transport& inner, const Catalog& catalog) : inner_(inner), catalog_(catalog) {}

  Pending call(const Address& to, const wire::Request& request, CallBuffers buffers,
               ReplyHandler on_reply) override {
    if (era() == 0) return inner_.call(to, request, std::move(buffers), std::move(on_reply));
    return inner_.call(to, dated(request), std::move(buffers), std::move(on_reply));
  }
  Pending call_node(const Address& to, NodeId node, ClusterId cluster, const wire::Request& request,
                    CallBuffers buffers, ReplyHandler on_reply) override {
    if (era() == 0) {
      return inner_.call_node(to, node, cluster, request, std::move(buffers), std::move(on_reply));
    }
    return inner_.call(to, addressed(dated(request), node, cluster), std::move(buffers),
                       std::move(on_reply));
  }
  void reconnect(const Address& to) override { inner_.reconnect(to); }
  Time last_arrival(const Address& from) const override { return inner_.last_arrival(from); }
  LocalFailure last_shortage() const override { return inner_.last_shortage(); }

 private:
  uint64_t era() const { return era_of(catalog_.stamp()); }
  wire::Request dated(wire::Request request) const {
    request.set_from_era(era());
    return request;
  }

  Transport& inner_;
  const Catalog& catalog_;
};

}  // namespace shardkeep::epoch

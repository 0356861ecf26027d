#include "core/server/roles.h"

#include "wire/reply.h"

namespace shardkeep {
namespace {

wire::Holder as_holder(const wire::Member& member) {
  wire::Holder holder;
  holder.set_node(member.node());
  holder.set_incarnation(member.incarnation());
  holder.set_rack(member.rack());
  return holder;
}

}  // namespace

Roles::Roles(Runtime runtime, Transport& transport, Catalog& catalog, Storage& store,
             const wire::Member& self, uint32_t repair_batch_records)
    : runtime_(runtime),
      store_(store),
      client_(runtime_, transport, {self.address()}),
      membership_(client_.peers, catalog),
      manifests_(runtime, transport, catalog, membership_),
      gateway_(
          client_.peers, manifests_, membership_,
          [this](const Rack&, NodeId node) { return repair_.fitness(node); },
          [this](const ManifestRead& read) { repair_.tell_steward(read); },
          [this](const auto& prefix, bool at_quota) {
            return repair_.make_room(prefix, at_quota);
          }),
      compactor_(runtime, catalog, membership_),
      write_probe_(runtime, catalog),
      holder_(runtime, store, as_holder(self)),
      cache_(runtime, store, manifests_, membership_),
      recovery_fence_(runtime, store, cache_),
      collector_(runtime, NodeId{self.node()}, store, cache_, manifests_, membership_),
      repair_(client_, catalog, membership_, manifests_, cache_, store, repair_batch_records),
      readiness_(runtime, transport, membership_) {
  membership_.join(self);
}

void Roles::add_to(wire::NodeReport& report) const {
  report.mutable_memory()->set_index_bytes(report.memory().index_bytes() + cache_.index_bytes());
  *report.mutable_repair() = repair_.report();
  report.set_ready(ready());
  if (held_up_by()) *report.mutable_held_up_by() = *held_up_by();
  if (std::string alarm = membership_.alarm(); !alarm.empty()) report.add_alarms(std::move(alarm));
  report.set_etcd_refuses_writes(!write_probe_.alarm().empty());
  if (report.etcd_refuses_writes()) report.add_alarms(write_probe_.alarm());
}

Bytes Roles::receive_buffer_for(const wire::Request& request, size_t size) {
  return holder_.receive_buffer_for(request, size);
}

// After a failure, many stewards list a node at once. Their requests travel with the votes, since a
// listing also shows that the node is up, but they are served like the rest of repair. The
// transport bounds how many may wait.
void Roles::list_when_idle(const wire::Request& request, Responder respond) {
  const auto place = listings_.emplace(listings_.end());
  *place = runtime_.clock.when_idle([this, place, request, respond = std::move(respond)] {
    listings_.erase(place);
    respond(holder_.answer(request, {})->reply, {});
  });
}

void Roles::handle(const wire::Request& request, const Bytes& payload, Responder respond) {
  const bool is_stewards_listing = request.list().stamp() != 0;
  if (is_stewards_listing) return list_when_idle(request, std::move(respond));
  if (repair_.handle(request, respond)) return;
  if (request.has_release() && recovery_fence_.is_outdated(request.release())) {
    return respond(reply_of(wire::Reply::CONFLICT), {});
  }
  if (auto answer = holder_.answer(request, payload)) {
    repair_.observe(request, *answer);
    return respond(answer->reply, std::move(answer->payload));
  }
  if (request.has_gossip()) return membership_.handle(request.gossip(), std::move(respond));
  if (request.has_ok_to_stop()) return readiness_.handle(request.ok_to_stop(), std::move(respond));
  if (Gateway::serves(request)) return gateway_.handle(request, std::move(respond));

  wire::Reply reply;
  if (request.has_ping()) {
    reply.set_free_bytes(store_.free_bytes());
    reply.set_largest_free_bytes(store_.largest_free_bytes());
  } else if (request.has_manifest_changed()) {
    const auto& hint = request.manifest_changed();
    if (!cache_.hear(hint)) collector_.suspect(hint.session());
  } else {
    reply.set_status(wire::Reply::INVALID);
    reply.set_detail("this node does not know the request; is it older than the sender?");
  }
  respond(reply, {});
}

}  // namespace shardkeep

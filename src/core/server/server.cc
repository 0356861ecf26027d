#include "core/server/server.h"

#include <optional>

#include "core/catalog/stop_notice.h"
#include "core/catalog/tuning.h"
#include "core/placement/code.h"
#include "core/repair/steward/safety.h"
#include "core/server/roles.h"
#include "core/store/store.h"
#include "wire/batch.h"

namespace shardkeep {
namespace {

wire::Member member_of(const NodeIdentity& identity, size_t capacity_bytes) {
  wire::Member member;
  member.set_node(raw(identity.node));
  member.set_name(identity.name);
  member.set_address(identity.address);
  member.set_rack(identity.rack);
  member.set_zone(identity.zone);
  member.set_capacity_bytes(capacity_bytes);
  return member;
}

CatalogStamp stamp_of(const wire::CatalogAnchor& anchor) {
  return {ClusterId{anchor.cluster()}, anchor.revision(), anchor.went_back()};
}

// After a reboot the arena is empty, and only the record tells the node's cluster from any other.
CatalogStamp known_stamp(const Storage& store, const IdentityRecord& record) {
  return store.anchor().cluster() != 0 ? stamp_of(store.anchor()) : CatalogStamp{record.cluster_id};
}

Status check_input(const ServerSettings& settings, const NodeIdentity& identity,
                   const IdentityStore& disk) {
  if (!(settings.repair_reserve >= 0 && settings.repair_reserve <= 0.5)) {
    return Error{ErrorCode::kInvalid, "the reserve for repair is a share between 0 and 0.5"};
  }
  wire::Member member = member_of(identity, 0);
  member.set_incarnation(1);
  if (!is_well_formed(member)) {
    return Error{ErrorCode::kInvalid,
                 "a node needs an id, a name, an address and a rack, of at most 255 bytes each"};
  }
  if (Status same = check_identity(disk.record(), identity); !same) return same;
  return validate(settings.founding);
}

// Flags every closed mark as older than a restore of etcd. Returns false if some holding had no
// memory for that.
bool note_restore(Storage& store) {
  bool noted = true;
  for (auto key = store.holding_from({}); key; key = store.holding_after(*key)) {
    wire::Vote vote = store.find(*key)->state.vote();
    if (!vote.mark().closed()) continue;
    vote.set_closed_before_restore(true);
    noted &= store.set_vote(*key, vote);
  }
  return noted;
}

}  // namespace

// One run of a node: it opens the catalog, serves, and stops.
class Server::Impl {
 public:
  Impl(Runtime runtime, Transport& transport, std::vector<Kv*> etcd, const ServerSettings& settings,
       const NodeIdentity& identity, IdentityStore& disk, std::unique_ptr<Storage> store,
       const Witness& witness)
      : runtime_(runtime),
        transport_(transport),
        repair_batch_records_(settings.repair_batch_records),
        disk_(disk),
        self_(member_of(identity, store->memory_use().capacity_bytes())),
        store_(std::move(store)),
        catalog_(runtime, std::move(etcd), identity.cluster, known_stamp(*store_, disk.record())) {
    self_.set_incarnation(raw(witness.incarnation()));
    step_ = catalog_.open(settings.founding, [this] { serve(); });
  }

  Roles* roles() { return roles_ ? &*roles_ : nullptr; }
  const Storage& store() const { return *store_; }
  BufferPool& buffers() { return runtime_.buffers; }

  // This must precede any vote, because a steward that has not noticed the restore may ask at any
  // moment.
  void note_a_new_alarm() {
    if (!catalog_.stamp().went_back || std::exchange(alarm_noted_, true)) return;
    save_anchor();
    note_restore(*store_);
  }

  Pending stop(std::function<void()> done) {
    const bool served = roles_.has_value();
    step_.reset();
    roles_.reset();
    if (!served) return runtime_.clock.after(0s, std::move(done));
    save_anchor();
    return leave_stop_notice(
        catalog_, NodeId{self_.node()},
        [done = std::move(done), &counters = runtime_.counters](Status left) {
          counters.add(left ? "server.clean_stops" : "server.unannounced_stops");
          done();
        });
  }

  wire::NodeReport report() const {
    wire::NodeReport report;
    *report.mutable_member() = self_;
    report.set_serving(roles_.has_value());
    *report.mutable_memory() = store_->memory_use();
    for (const auto& [name, value] : runtime_.counters.values()) {
      auto& counter = *report.add_counters();
      counter.set_name(std::string(name));
      counter.set_value(value);
    }
    if (!catalog_.alarm().empty()) report.add_alarms(catalog_.alarm());
    if (!disk_alarm_.empty()) report.add_alarms(disk_alarm_);
    if (roles_) roles_->add_to(report);
    return report;
  }

 private:
  void serve() {
    keep_saving_anchor();
    roles_.emplace(runtime_, transport_, catalog_, *store_, self_, repair_batch_records_);
  }

  void keep_saving_anchor() {
    record_cluster();
    save_anchor();
    // Other nodes may be told to trust the catalog before this one is.
    if (catalog_.stamp().went_back) note_restore(*store_);
    step_ = runtime_.clock.after(kAnchorPeriod, [this] { keep_saving_anchor(); });
  }

  void record_cluster() {
    if (disk_.record().cluster_id != ClusterId{}) return;
    IdentityRecord record = disk_.record();
    record.cluster_id = catalog_.stamp().cluster;
    const Status saved = disk_.save(record);
    disk_alarm_ = saved ? "" : "this node cannot record its cluster: " + saved.error().message;
  }

  void save_anchor() {
    const CatalogStamp stamp = catalog_.stamp();
    if (stamp == stamp_of(store_->anchor())) return;
    wire::CatalogAnchor anchor;
    anchor.set_cluster(raw(stamp.cluster));
    anchor.set_revision(stamp.revision);
    anchor.set_went_back(stamp.went_back);
    store_->set_anchor(anchor);
  }

  Runtime runtime_;
  Transport& transport_;
  const uint32_t repair_batch_records_;
  IdentityStore& disk_;
  std::string disk_alarm_;
  wire::Member self_;
  std::unique_ptr<Storage> store_;
  Catalog catalog_;
  std::optional<Roles> roles_;
  Pending step_;
  bool alarm_noted_ = false;
};

Result<std::unique_ptr<Server>> Server::open(Runtime runtime, Transport& transport,
                                             std::vector<Kv*> etcd, const ServerSettings& settings,
                                             const NodeIdentity& identity, IdentityStore& disk,
                                             ByteSpan arena, Witness& witness) {
  if (Status valid = check_input(settings, identity, disk); !valid) return valid.error();
  auto store = Store::open(runtime, arena, witness, {identity.node, identity.cluster},
                           settings.repair_reserve);
  if (!store) return store.error();
  return open(runtime, transport, std::move(etcd), settings, identity, disk, std::move(*store),
              witness);
}

Result<std::unique_ptr<Server>> Server::open(Runtime runtime, Transport& transport,
                                             std::vector<Kv*> etcd, const ServerSettings& settings,
                                             const NodeIdentity& identity, IdentityStore& disk,
                                             std::unique_ptr<Storage> store, Witness& witness) {
  if (Status valid = check_input(settings, identity, disk); !valid) return valid.error();
  const ClusterId cluster_id = settings.trust_catalog ? ClusterId{} : disk.record().cluster_id;
  const IdentityRecord record{identity.node, identity.name, identity.rack, identity.cluster,
                              cluster_id};
  if (Status saved = disk.save(record); !saved) return saved.error();
  if (settings.trust_catalog) {
    // A vote that lacks the note could make a session silently shorter, so it must not count.
    if (!note_restore(*store)) witness.renew(runtime.random.id<Incarnation>());
    store->set_anchor({});
  }
  return std::unique_ptr<Server>(new Server(std::make_unique<Impl>(
      runtime, transport, std::move(etcd), settings, identity, disk, std::move(store), witness)));
}

Server::Server(std::unique_ptr<Impl> parts) : impl_(std::move(parts)) {}

Server::~Server() = default;

bool Server::serving() const { return impl_->roles() != nullptr; }

bool Server::ready() const { return serving() && impl_->roles()->ready(); }

std::string Server::waiting_for() const {
  const wire::Safety* refusal = serving() ? impl_->roles()->held_up_by() : nullptr;
  return refusal ? repair::why_not_safe(*refusal, /*with_names=*/true) : "";
}

size_t Server::fleet_size() const { return ready() ? impl_->roles()->fleet_size() : 0; }

const wire::Manifest* Server::cached_manifest(const std::string& session) const {
  const ManifestRead* read = serving() ? impl_->roles()->cache().find(session) : nullptr;
  return read ? read->manifest.get() : nullptr;
}

Pending Server::stop(std::function<void()> done) { return impl_->stop(std::move(done)); }

wire::NodeReport Server::report() const {
  wire::NodeReport report = impl_->report();
  if (!host_alarm_.empty()) report.add_alarms(host_alarm_);
  return report;
}

const Storage& Server::store() const { return impl_->store(); }

Bytes Server::receive_buffer_for(const wire::Request& request, size_t size) {
  if (request.has_batch()) return receive_buffer_for_batch(impl_->buffers(), size);
  return serving() ? impl_->roles()->receive_buffer_for(request, size) : Bytes{};
}

void Server::handle(const wire::Request& request, Bytes payload, Responder respond) {
  if (request.has_batch()) return serve_batch(*this, impl_->buffers(), request, payload, respond);
  wire::Reply reply;
  if (request.has_node_status() && !request.node_status().has_stopping()) {
    *reply.mutable_report() = report();
  } else if (serving()) {
    impl_->note_a_new_alarm();
    return impl_->roles()->handle(request, payload, std::move(respond));
  } else {
    reply.set_status(wire::Reply::UNAVAILABLE);
    reply.set_detail("the node is starting or stopping");
  }
  respond(reply, {});
}

}  // namespace shardkeep

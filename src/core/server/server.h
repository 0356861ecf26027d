// A whole node without its IO: the same object runs in `shardkeep node` and in the simulator.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "core/catalog/catalog.h"
#include "core/epoch/era.h"
#include "core/membership/claim.h"
#include "core/relay/settings.h"
#include "core/server/identity.h"
#include "core/server/upgrade.h"
#include "shardkeep/result.h"
#include "wire/packed.h"
#include "wire/transport.h"

namespace shardkeep {

class Disk;
class Storage;
class Witness;
namespace disk {
class DiskStore;
class Gate;
}  // namespace disk

struct ServerSettings {
  // The share of the arena that only repair may fill (R12).
  double repair_reserve = 0.05;
  // A steward works on extents of at most this many records at a time, or on one extent. This
  // bounds its memory, at about 4 MB for each repair pass. A session of 8 GB in blocks of 2 MiB
  // fits, including its dead records.
  uint32_t repair_batch_records = 16'384;
  // A node's sweeps of its manifests begin at least this far apart. Among 60,000 sessions one takes
  // 14 minutes anyway, and no verdict of safety may depend on its being quicker.
  Duration least_manifest_sweep_period{};
  // What the node is told that its cluster was founded with. It raises an alarm if that is wrong.
  wire::ClusterSettings founding;
  relay::Settings relay;
};

class Server : public Service, Claimant {
 public:
  // Opens the arena, which is all zeros or what an earlier run of this node left, and begins to
  // start. Fails, with the arena untouched, if it is too small or belongs to another node, or if
  // `disk` records another identity or other storage (R23). The
  // arena must be aligned to 8 bytes, and outlive the server and every payload that the server has
  // lent. The disk and the witness must outlive the server too. If the witness matches the arena,
  // the node keeps its votes (R4).
  static Result<std::unique_ptr<Server>> open(Runtime runtime, Transport& transport,
                                              std::vector<Kv*> etcd, const ServerSettings& settings,
                                              const NodeIdentity& identity, IdentityStore& disk,
                                              ByteSpan arena, Witness& witness);
  // The same for a node that keeps its holdings on `data`, with the arena as its cache (R16).
  static Result<std::unique_ptr<Server>> open(Runtime runtime, Transport& transport,
                                              std::vector<Kv*> etcd, const ServerSettings& settings,
                                              const NodeIdentity& identity, IdentityStore& disk,
                                              ByteSpan arena, Witness& witness,
                                              std::unique_ptr<Disk> data);
  // The same, on storage that is open already, with a witness that has begun.
  static Result<std::unique_ptr<Server>> open(Runtime runtime, Transport& transport,
                                              std::vector<Kv*> etcd, const ServerSettings& settings,
                                              const NodeIdentity& identity, IdentityStore& disk,
                                              std::unique_ptr<Storage> store, Witness& witness);

  // Without `stop`, this is equivalent to a crash: it writes nothing and sends nothing.
  ~Server() override;

  // While this is false, at the start and after `stop`, every request but NodeStatus gets
  // UNAVAILABLE.
  bool serving() const { return roles_ != nullptr; }
  // Whether it also knows the members, and so can answer for the catalog.
  bool ready() const;
  bool has_registered() const;  // In this run.
  // Empty, or why etcd does not let it have its name (R23). It then answers nobody, and should end,
  // so that the next start finds a volume that has been mounted meanwhile.
  const std::string& refusal() const { return refusal_; }
  // Once it is ready: empty, or what must happen before the next node may be taken down.
  std::string waiting_for() const;
  // How many members there are, up or down. 0 until it is ready.
  size_t fleet_size() const;
  // How many of those that are up have this node's host in their address.
  size_t nodes_on_this_host() const;
  // The extents of a session of which this node holds a part. They may be stale, or missing.
  std::vector<ExtentSize> cached_extents(const std::string& session) const;
  // Empty if this node does not know that member.
  Address address_of_member(NodeId node) const;

  // Stops answering, then leaves a notice that makes repair wait longer for this node. Gives up on
  // the notice after a few seconds without the catalog.
  [[nodiscard]] Pending stop(std::function<void()> done);

  // Adds an alarm to the reports, about something that only the process can see. Empty ends it.
  void set_host_alarm(std::string alarm) { host_alarm_ = std::move(alarm); }

  // etcd's own cluster id, or 0 if this node has never heard from it.
  uint64_t etcd_id() const { return catalog_.stamp().etcd; }
  // The member must outlive the server.
  void add_etcd_member(Kv& member) { catalog_.add_etcd_member(member); }

  // For a secure cluster: see UsageService.
  void count_by_tenant(std::function<void(wire::UsagePage::Entry&)> add_quota) {
    add_quota_ = std::move(add_quota);
  }

  wire::NodeReport report() const;
  const Storage& store() const { return *store_; }

  bool is_for_another(const wire::Request& request) const override;
  Bytes receive_buffer_for(const wire::Request& request, size_t size) override;
  void handle(const wire::Request& request, Bytes payload, Responder respond) override;

 private:
  struct Roles;

  Server(Runtime runtime, Transport& transport, std::vector<Kv*> etcd,
         const ServerSettings& settings, const NodeIdentity& identity, IdentityStore& disk,
         std::unique_ptr<Storage> store, Witness& witness);

  wire::Claim claim() const override;
  bool may_replace() const override { return may_replace_; }
  void overtake(DiskStamp in_etcd) override;
  DiskStamp renounce(DiskStamp in_etcd) override;
  void on_registration(uint64_t handovers) override;
  void on_refusal(std::string why) override;

  void serve();
  void keep_saving_anchor();
  void update_record();
  void save_anchor();
  void enter_later_epoch();
  void renew_incarnation();
  bool is_disk_hung() const;
  void look_at_etcd();
  bool is_off_for(const wire::Request& request) const;
  const wire::Safety* held_up_by() const;
  Responder adding_label(Responder respond);
  void route(const wire::Request& request, const Bytes& payload, Responder respond);
  void pass_gate(const wire::Request& request, const Bytes& payload, Responder respond);
  void dispatch(const wire::Request& request, const Bytes& payload, Responder respond);
  void list_when_idle(const wire::Request& request, Responder respond);

  Runtime runtime_;
  const ServerSettings settings_;
  IdentityStore& disk_;
  Witness& witness_;
  bool may_replace_;  // Until it has registered.
  uint64_t handovers_;
  std::string refusal_;
  std::string disk_alarm_;
  std::string host_alarm_;
  std::function<void(wire::UsagePage::Entry&)> add_quota_;
  wire::Member self_;
  std::unique_ptr<Storage> store_;
  disk::DiskStore* disk_store_ = nullptr;  // The same store. These two are null without a disk.
  std::unique_ptr<disk::Gate> gate_;
  Catalog catalog_;
  epoch::EraTransport transport_;
  Upgrade upgrade_;
  std::unique_ptr<Roles> roles_;  // Null unless it is serving.
  Pending step_;
  Pending look_;  // At etcd, for a later epoch.
};

}  // namespace shardkeep

#include "core/server/last_start.h"

#include <fmt/format.h>

#include "core/disk/disk_store.h"
#include "core/membership/claim.h"
#include "core/membership/registrar.h"
#include "core/store/witness.h"

namespace shardkeep {
namespace {

std::string what_it_lacks(const IdentityRecord& record, const Whereabouts& now,
                          const Witness& witness, Disk* disk) {
  if (record.cluster_id == ClusterId{}) return "";  // It has never served.
  const NodeId owner = disk ? disk::DiskStore::owner_of(*disk) : NodeId{};
  if (owner == record.node) return "";
  if (!record.last_start) {  // A release up to 0.3 has left the folder.
    if (witness.incarnation() != Incarnation{}) return "";
    return fmt::format("it finds neither its disk nor its memory in {}", now.arena);
  }
  const Whereabouts& last = record.last_start->where;
  if (!last.disk.empty()) {
    if (!disk) return fmt::format("its disk was in {}, and it has no --disk", last.disk);
    return fmt::format("its disk was in {}, and {}", last.disk,
                       owner == NodeId{} ? fmt::format("{} has none", now.disk)
                                         : fmt::format("in {} {}", now.disk, disk::kOfAnotherNode));
  }
  // Memory that is missing from its place was deleted, and none outlives a boot.
  if (now.boot != last.boot || now.place_of_arena == last.place_of_arena) return "";
  if (witness.incarnation() == record.last_start->incarnation) return "";  // It was renamed.
  return fmt::format(
      "its arena was {}, the machine has not rebooted since, and {}", last.arena,
      now.arena == last.arena
          ? "that path is now on another file system, or this process in another IPC namespace"
          : now.arena + " is not that arena");
}

class Release : public Operation {
 public:
  Release(Runtime runtime, std::vector<Kv*> etcd, IdentityStore& folder, std::function<void()> done)
      : clock_(runtime.clock),
        folder_(folder),
        done_(std::move(done)),
        catalog_(runtime, std::move(etcd), folder.record().cluster, {folder.record().cluster_id}) {
    catalog_.on_later_epoch([this] { has_seen_a_later_epoch_ = true; });
    read();
  }

 private:
  void read() {
    step_ = catalog_.get({member_key(folder_.record().name)}, Consistency::kLogged,
                         [this](const Result<std::vector<Catalog::Item>>& items) {
                           if (items) consider(items->front());
                           step_ = clock_.after(0s, [this] { go_on(); });
                         });
  }

  void go_on() {
    if (!std::exchange(has_seen_a_later_epoch_, false)) return finish(done_);
    catalog_.enter_later_epoch();
    read();
  }

  void consider(const Catalog::Item& item) {
    IdentityRecord record = folder_.record();
    wire::Member member;
    if (!member.ParseFromString(item.value.value_or(""))) return;
    const bool was_never_a_member =
        record.last_start && record.last_start->handovers == 0 && member.node() != raw(record.node);
    if (!member.departed() && !was_never_a_member) return;
    record.last_start = LastStart{.handovers = record.handovers()};
    std::ignore = folder_.save(record);  // The start is then refused again.
  }

  Clock& clock_;
  IdentityStore& folder_;
  std::function<void()> done_;
  Catalog catalog_;
  bool has_seen_a_later_epoch_ = false;
  Pending step_;
};

}  // namespace

LastStart last_start_of(const Whereabouts& where, Incarnation incarnation, uint64_t handovers) {
  if (where.disk.empty()) return {where, incarnation, handovers};
  return {.where = {.disk = where.disk, .arena = ""}, .handovers = handovers};
}

Status check_storage(const IdentityRecord& record, const NodeIdentity& identity,
                     const Witness& witness, Disk* disk) {
  const std::string objection =
      identity.may_replace ? "" : what_it_lacks(record, identity.where, witness, disk);
  if (objection.empty()) return Ok{};
  return Error{ErrorCode::kUnavailable, refusal_of(identity.name, objection)};
}

Pending release_storage_if_forgotten(Runtime runtime, std::vector<Kv*> etcd, IdentityStore& folder,
                                     std::function<void()> done) {
  return std::make_unique<Release>(runtime, std::move(etcd), folder, std::move(done));
}

}  // namespace shardkeep

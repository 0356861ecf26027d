// The server's part in taking its name (R23): what it brings, and what its folder notes of that.
#include "core/disk/disk_store.h"
#include "core/server/last_start.h"
#include "core/server/server.h"
#include "core/store/witness.h"

namespace shardkeep {

wire::Claim Server::claim() const {
  wire::Claim claim;
  claim.set_name(self_.name());
  claim.set_node(self_.node());
  claim.set_handovers(handovers_);
  if (!disk_store_) return claim;
  claim.set_has_disk(true);
  claim.set_stamp(disk_store_->disk_stamp());
  claim.set_next_stamp(disk_store_->next_disk_stamp());
  claim.set_stamp_count(disk_store_->disk_stamp_count());
  return claim;
}

void Server::overtake(DiskStamp in_etcd) { disk_store_->overtake_disk_stamp(in_etcd.count); }

DiskStamp Server::renounce(DiskStamp in_etcd) {
  if (!disk_store_) return {.value = runtime_.random.next() | 1};
  disk_store_->renounce_disk_stamp(in_etcd.count);
  return {disk_store_->disk_stamp(), disk_store_->disk_stamp_count() - 1};
}

void Server::on_registration(uint64_t handovers) {
  may_replace_ = false;
  handovers_ = handovers;
  update_record();
}

void Server::update_record() {
  IdentityRecord record = disk_.record();
  if (record.cluster_id == ClusterId{}) record.cluster_id = catalog_.stamp().cluster;
  record.etcd_id = catalog_.stamp().etcd;
  record.last_start = last_start_of(record.last_start->where, witness_.incarnation(), handovers_);
  const Status saved = disk_.save(record);
  disk_alarm_ = saved ? "" : "this node cannot record its cluster: " + saved.error().message;
}

}  // namespace shardkeep

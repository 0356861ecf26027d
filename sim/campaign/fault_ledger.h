// A ledger of the faults that were injected, to decide whether *lost* was a justified answer.
#pragma once

#include <map>
#include <set>
#include <string>

#include "base/range_set.h"
#include "sim/cluster/cluster.h"

namespace shardkeep::sim {

using Racks = std::set<std::string>;

class FaultLedger {
 public:
  explicit FaultLedger(Cluster& cluster);

  // Some of the node's fragments are gone for good.
  void note_destroyed(Node& node);
  // It may have a new incarnation, and so its votes may not count. A restart with the memory and
  // the witness intact is not noted here, because it excuses nothing (R4).
  void note_restarted(const Node& node);
  // An old disk may bring anything back.
  void note_old_disk() { old_disk_at_ = cluster_.world().now(); }
  // The node counts as silent until the result is dropped.
  [[nodiscard]] std::shared_ptr<void> stall(const Node& node);
  // It will never return. That counts as destruction, until repair has replaced it.
  void note_retired(const Node& node) { retired_.insert(node.host().index); }
  // It has been paused or down until now.
  void note_silent(const Node& node) { silent_at_[node.host().index] = cluster_.world().now(); }
  // Notes a fault that is not confined to one rack: of a client, or of the whole network.
  [[nodiscard]] std::shared_ptr<void> disrupt();
  // etcd refuses writes until the result is dropped.
  [[nodiscard]] std::shared_ptr<void> fill_etcd();
  // Members of etcd fail until the result is dropped. That counts only while it has no majority.
  [[nodiscard]] std::shared_ptr<void> disturb_etcd();
  // Call this at an instant at which the session has all its fragments and votes, or does not
  // exist.
  void note_repaired(const std::string& session) { inherited_.erase(session); }
  // Call this for records whose headers no node has any more, after faults that excuse it. Repair
  // cannot bring them back, so they stay excused.
  void note_headers_lost(ExtentId extent, const RangeSet& numbers) {
    lost_headers_[extent].add(numbers);
  }
  RangeSet lost_headers(ExtentId extent) const {
    return lost_headers_.contains(extent) ? lost_headers_.at(extent) : RangeSet{};
  }
  // Call this once every session has been repaired.
  void reset_after_repair();

  size_t retired() const { return retired_.size(); }
  const Racks& destroyed() const { return destroyed_; }
  const Racks& restarted() const { return restarted_; }
  // The racks that have restarted, and those whose earlier failures still count for this session.
  // An extent is chosen some time before it is used, and lacks the votes of nodes that failed in
  // between, however long ago that was.
  Racks lost_votes(const std::string& session) const;
  // The racks that may have been unavailable to `client` at some moment from `since` until now.
  Racks without_fragments(const Host& client, Duration since) const;
  Racks without_votes(const std::string& session, const Host& client, Duration since) const;
  // The racks of which some node was available to `client` throughout.
  Racks within_reach(const Host& client, Duration since) const;
  // The racks that had a fragment of the record when they were destroyed, or have one on a node
  // that may have been silent. One that is given another slot and is destroyed again counts twice.
  int fragments_out(ExtentId extent, RecordId record, const Host& client, Duration since) const;
  bool was_disrupted(Duration since) const { return lasted_until(disruptions_, since); }
  // Each of these three implies those before it.
  bool has_etcd_refused_writes(Duration since) const;
  bool has_etcd_lacked_a_majority(Duration since) const;
  bool has_etcd_hidden_the_latest(Duration since) const;
  bool has_had_an_old_disk(Duration since) const { return old_disk_at_ >= since; }
  // Whether some node has refused a request for lack of memory.
  bool was_short_of_room(Duration since) const;
  // Whether the extent that etcd has as the session's open one had been sent a mark that says
  // *deletion*.
  bool was_being_deleted(const std::string& session, Duration since) const;

 private:
  using Record = std::pair<ExtentId, RecordId>;
  struct RackLoss {
    int times = 0;
    std::set<uint32_t> slots;  // That were anywhere in the rack at those times.
  };
  using RackLosses = std::map<Record, RackLoss>;

  // Episodes of one kind of trouble, which may overlap.
  struct Episodes {
    int in_progress = 0;
    Duration last_ended = -1h;
  };

  std::shared_ptr<void> begin(Episodes& episodes);
  static bool lasted_until(const Episodes& episodes, Duration since);
  void observe(const Packet& packet);
  void note_use(const std::string& session, const wire::Extent& extent);
  void watch();
  bool was_silent(const Node& node, const Host& client, Duration since) const;
  Racks with_silent(Racks racks, const Host& client, Duration since) const;

  Cluster& cluster_;
  Racks destroyed_;
  Racks restarted_;
  std::map<std::string, RackLosses> losses_;   // By rack.
  std::map<Incarnation, std::string> failed_;  // With their racks.
  std::map<std::string, Racks> inherited_;     // By session.
  std::map<ExtentId, RangeSet> lost_headers_;
  // With their sessions. An owner may use one without telling etcd (R6).
  std::map<ExtentId, std::pair<std::string, wire::Extent>> unused_successors_;
  // By the hosts' indexes.
  std::set<size_t> retired_;
  std::map<size_t, Duration> silent_at_;
  std::map<size_t, Episodes> stalls_;
  std::map<std::pair<size_t, size_t>, Duration> packet_fault_at_;
  std::map<ExtentId, std::string> session_of_;
  std::set<ExtentId> sent_a_deletion_;
  std::map<std::string, Duration> being_deleted_at_;
  Duration short_of_room_at_ = -1h;
  Duration old_disk_at_ = -1h;
  Episodes disruptions_;
  Episodes full_etcd_;
  Episodes disturbed_etcd_;
  Duration without_a_majority_at_ = -1h;
  Duration without_the_latest_at_ = -1h;
  Pending watch_;
};

}  // namespace shardkeep::sim

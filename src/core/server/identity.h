// Who a node is, and the record that keeps it so from one run to the next.
//
// Manifests, member records and drains all rely on a node's id meaning one name, one rack and one
// cluster. So these are fixed at the node's first start, and a later start with others is refused.
// A machine gets another name, rack or cluster by joining as a new node.
#pragma once

#include <optional>
#include <string>

#include "base/ids.h"
#include "core/catalog/catalog.h"
#include "shardkeep/result.h"
#include "wire/transport.h"

namespace shardkeep {

// Where a node's storage is.
struct Whereabouts {
  bool operator==(const Whereabouts&) const = default;

  std::string disk;  // Its folder, or empty. The two paths are only for messages.
  std::string arena;
  uint64_t boot = 0;            // Differs after each boot of the machine.
  uint64_t place_of_arena = 0;  // Differs wherever the same arena or witness would not be found.
};

// What a node's next start must bring (R23).
struct LastStart {
  bool operator==(const LastStart&) const = default;

  Whereabouts where = {};
  Incarnation incarnation{};
  uint64_t handovers = 0;  // As in wire::Member, at its last registration.
};

// What a node is started as. Its id, cluster, name and rack are the same in every run.
struct NodeIdentity {
  NodeId node{};
  std::string cluster = "shardkeep";  // The cluster's name.
  std::string name;
  Address address;  // Where others reach this node.
  std::string rack;
  std::string zone;
  ClusterId cluster_id{};  // It may be left at zero once the record has it.
  Whereabouts where = {};
  bool may_replace = false;  // The operator gives up whatever this start lacks.
};

// Blank before the node's first start.
struct IdentityRecord {
  NodeId node{};
  std::string name;
  std::string rack;
  std::string cluster;
  // Zero until etcd has confirmed it, so that a mistyped id can simply be mended.
  ClusterId cluster_id{};
  // etcd's own id, so that even a node that has rebooted notices a rollback. Zero until it is
  // known.
  uint64_t etcd_id = 0;
  std::optional<LastStart> last_start = {};

  uint64_t handovers() const { return last_start ? last_start->handovers : 0; }
  bool is_blank() const { return name.empty(); }
  bool operator==(const IdentityRecord&) const = default;
};

// Fails, and says what to do, if the record is another node's, or if neither has a cluster's id.
Status check_identity(const IdentityRecord& record, const NodeIdentity& identity);
// The only cluster that the node may join (R15).
ClusterId cluster_of(const IdentityRecord& record, const NodeIdentity& identity);

// Keeps the record. This class keeps it in memory, which stands for a simulated machine's disk.
class IdentityStore {
 public:
  virtual ~IdentityStore() = default;

  const IdentityRecord& record() const { return record_; }
  // Once this has succeeded, the record outlives a power cut.
  Status save(const IdentityRecord& record);

 protected:
  virtual Status write(const IdentityRecord& /*record*/) { return Ok{}; }

  IdentityRecord record_;
};

}  // namespace shardkeep

// Who a node is, and the record that keeps it so from one run to the next.
//
// Manifests, member records and drains all rely on a node's id meaning one name, one rack and one
// cluster. So these are fixed at the node's first start, and a later start with others is refused.
// A machine gets another name, rack or cluster by joining as a new node.
#pragma once

#include <string>

#include "base/ids.h"
#include "core/catalog/catalog.h"
#include "shardkeep/result.h"
#include "wire/transport.h"

namespace shardkeep {

// What a node is started as. Only the address and the zone may differ from one run to the next.
struct NodeIdentity {
  NodeId node{};
  std::string cluster = "shardkeep";  // The cluster's name.
  std::string name;
  Address address;  // Where others reach this node.
  std::string rack;
  std::string zone;
  ClusterId cluster_id{};  // It may be left at zero once the record has it.
  uint64_t folder = 0;     // These three are as in wire::Member, and may differ too.
  uint64_t volume = 0;
  uint64_t moved_at_ms = 0;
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

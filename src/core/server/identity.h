// Who a node is, and the record that keeps it so from one run to the next.
//
// Manifests, member records and drains all rely on a node's id meaning one name, one rack and one
// cluster. So these are fixed at the node's first start, and a later start with others is refused.
// A machine gets another name, rack or cluster by joining as a new node.
#pragma once

#include <map>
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
};

// Blank before the node's first start.
struct IdentityRecord {
  NodeId node{};
  std::string name;
  std::string rack;
  std::string cluster;
  // Zero until etcd has confirmed it, so that a mistyped id can simply be mended.
  ClusterId cluster_id{};
  // etcd's own id, so that even a node that has rebooted notices a restore. Zero until it is known.
  uint64_t etcd_id = 0;

  bool is_blank() const { return name.empty(); }
  bool operator==(const IdentityRecord&) const = default;
};

// Fails, and says what to do, if the record is another node's, or if neither has a cluster's id.
Status check_identity(const IdentityRecord& record, const NodeIdentity& identity);
// The only cluster that the node may join (R15).
ClusterId cluster_of(const IdentityRecord& record, const NodeIdentity& identity);

// Keeps the record, and notes that only the node's next run needs. This class keeps them in memory,
// which stands for a simulated machine's disk.
class IdentityStore {
 public:
  virtual ~IdentityStore() = default;

  const IdentityRecord& record() const { return record_; }
  // Once this has succeeded, the record outlives a power cut.
  Status save(const IdentityRecord& record);

  // The note as the last run has left it. Empty if there is none, or if it is damaged.
  virtual std::string read_note(const std::string& name) const;
  // Returns at once, because a node must not wait for a disk while it serves. The note replaces the
  // last of its name as soon as the disk takes it. Until then, `state_of_notes` may say why not.
  virtual void write_note(const std::string& name, std::string bytes);
  virtual Status state_of_notes() const { return Ok{}; }

 protected:
  virtual Status write(const IdentityRecord& /*record*/) { return Ok{}; }

  IdentityRecord record_;

 private:
  std::map<std::string, std::string> notes_;
};

}  // namespace shardkeep

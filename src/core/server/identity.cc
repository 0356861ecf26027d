#include "core/server/identity.h"

#include <fmt/format.h>

#include "wire/cluster_id.h"

namespace shardkeep {

Status check_identity(const IdentityRecord& record, const NodeIdentity& identity) {
  if (cluster_of(record, identity) == ClusterId{}) {
    return Error{ErrorCode::kInvalid,
                 "a new node needs --cluster-id. `shardkeep status` shows that of a cluster that "
                 "exists, and `shardkeep found` founds one"};
  }
  if (record.is_blank()) return Ok{};
  std::string was;
  std::string is;
  const auto compare = [&](std::string_view flag, const std::string& old, const std::string& now) {
    if (old == now) return;
    was += fmt::format(" --{}={}", flag, old);
    is += fmt::format(" --{}={}", flag, now);
  };
  compare("cluster", record.cluster, identity.cluster);
  if (record.cluster_id != ClusterId{} && identity.cluster_id != ClusterId{})
    compare("cluster-id", text_of(record.cluster_id), text_of(identity.cluster_id));
  compare("name", record.name, identity.name);
  compare("rack", record.rack, identity.rack);
  if (was.empty()) return Ok{};
  return Error{ErrorCode::kInvalid,
               fmt::format("this node was first started with{0}, and cannot change to{1}. Start it "
                           "with{0} to keep its data. If the change is meant, or its folder is a "
                           "copy of another node's, delete its folder and its arena, and it joins "
                           "as a new, empty node",
                           was, is)};
}

ClusterId cluster_of(const IdentityRecord& record, const NodeIdentity& identity) {
  return record.cluster_id != ClusterId{} ? record.cluster_id : identity.cluster_id;
}

Status IdentityStore::save(const IdentityRecord& record) {
  if (record == record_) return Ok{};
  if (Status written = write(record); !written) return written;
  record_ = record;
  return Ok{};
}

}  // namespace shardkeep

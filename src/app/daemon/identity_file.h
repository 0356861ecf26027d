// All that a node keeps on disk: the record of its identity, in the file `node-id` of its folder.
// The first line is the id, which is drawn at the first start. The name, the rack, the cluster's
// name, the cluster's id and a checksum follow, one on each line. That file has no room for
// additions, so etcd's own id is in the file `etcd-id` beside it, and what the next start must
// bring in `last-start`.
#pragma once

#include <filesystem>

#include "base/runtime.h"
#include "core/server/identity.h"
#include "io/file/file.h"

namespace shardkeep {

class IdentityFile : public IdentityStore {
 public:
  // Locks the folder, so that only one process at a time uses the id.
  IdentityFile(const std::filesystem::path& folder, Random& random);

  // Whether the next start would find it.
  bool is_in_place() const;

 private:
  Status write(const IdentityRecord& record) override;

  File lock_;
  std::filesystem::path path_;
};

}  // namespace shardkeep

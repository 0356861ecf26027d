// Tells a folder whose volume is not mounted from a blank or a moved one. A node that started in it
// would take the place of its real self, whose votes would then be gone for good.
//
// A folder must lie where it lay at the last start, unless it has moved. A note in `dir` says where
// that was. Since the note is missing or old if `dir` is not mounted, etcd has that folder's place
// too.
#pragma once

#include <filesystem>
#include <string>

#include "app/daemon/config.h"

namespace shardkeep {

class Volumes {
 public:
  // Throws FatalError if the note or /etc/fstab has a volume that is not mounted, or if the note
  // has the disk in another folder. Writes nothing.
  explicit Volumes(const NodeConfig& config);

  void describe(NodeIdentity& identity) const;
  // Throws FatalError if one was mounted meanwhile. An id from beneath must not pass for its.
  void require_no_change(const NodeConfig& config) const;
  Status write_note() const;
  // What to tell an operator if that folder is not in its place.
  Error not_mounted(const std::string& folder) const;

 private:
  bool check_and_note(const std::filesystem::path& file);

  std::filesystem::path dir_;
  std::string note_;  // Empty without a disk.
  uint64_t place_of_dir_ = 0;
  uint64_t moved_at_ms_ = 0;  // When `dir` last did.
};

}  // namespace shardkeep

// Tells slots what they may free (R13). These messages may be lost, and the steward then frees the
// fragments later.
#pragma once

#include <vector>

#include "core/session/records/log.h"

namespace shardkeep {

// Releases at once, or in a batch if it has only just done so. A session that overwrites at full
// speed would otherwise send more releases than fragments.
class Releaser {
 public:
  Releaser(Peers& peers, const Log& log) : peers_(peers), log_(log) {}

  // The records that superseded these versions must have been acknowledged.
  void release(const std::vector<Version>& versions);

 private:
  void flush();

  Peers& peers_;
  const Log& log_;
  std::vector<Version> waiting_;
  size_t waiting_bytes_ = 0;
  Pending pause_;
};

// Frees withdrawn records. The log must have gone on without them, in a later ballot or extent.
void release_abandoned(Peers& peers, const Log& log, ExtentId extent,
                       const std::vector<RecordId>& records);

}  // namespace shardkeep

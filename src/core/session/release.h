// Tells slots what they may free (R13). These messages may be lost; the steward catches up on them.
#pragma once

#include <vector>

#include "core/session/log.h"

namespace shardkeep {

// Releases at once, unless it has only just done so: a session that overwrites flat out would
// otherwise send more releases than fragments.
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
  Pending pause_;
};

// No mark may ever include the record.
void release_abandoned(Peers& peers, const Log& log, ExtentId extent, RecordId record);

}  // namespace shardkeep

// Tells slots what they may free (R13). These messages may be lost; the steward catches up on them.
#pragma once

#include <vector>

#include "session/log.h"

namespace shardkeep {

// The records that superseded these versions must have been acknowledged.
void release_superseded(Peers& peers, const Log& log, const std::vector<Version>& versions);

// No mark may ever include the record.
void release_abandoned(Peers& peers, const Log& log, ExtentId extent, RecordId record);

}  // namespace shardkeep

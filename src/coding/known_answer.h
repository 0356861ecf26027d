// Checks that this process codes and checksums as every other does.
#pragma once

#include "shardkeep/result.h"

namespace shardkeep {

// Call it before any data is coded. Parity that is wrong passes its own checksum, so nothing else
// would notice until racks are lost.
Status check_coding();

}  // namespace shardkeep

// The limits of reading and writing fragments. core/flow/tuning.h has the times by which holders
// are judged.
#pragma once

#include "base/runtime.h"

namespace shardkeep {

// A holder that refused a request, or could not be reached, is asked again after this long. Reads
// and writes that are waiting look at their holders at least this often.
inline constexpr Duration kRetryHolderAfter = 100ms;
// While holders deny a read, it asks this often whether its token has been revoked. Nodes get new
// keys one after another, so a gateway that has just accepted the token may deny it next time.
inline constexpr Duration kRecheckDenialAfter = 1s;

// A fragment does not count towards the promise if its holder has been silent for this long since.
inline constexpr Duration kDistrustSilenceOf = 1s;
// A block that fails its checksum this often, from fragments that pass theirs, is given up.
inline constexpr int kMaxMismatches = 4;

}  // namespace shardkeep

// The timeouts of reading and writing fragments. They apply once holders have failed or refused,
// and flow control (core/flow/tuning.h) decides everything before that.
#pragma once

#include "base/runtime.h"

namespace shardkeep {

// A holder that refused a request, or could not be reached, is asked again after this long. Reads
// and writes that are waiting look at their holders at least this often.
inline constexpr Duration kRetryHolderAfter = 100ms;

// Writing (scatter.cc).

// A piece that is late for this long may have been lost with its connection, so its fragment is
// sent again.
inline constexpr Duration kResendFragmentAfter = 3s;
// A fragment does not count towards the promise if its holder has been silent for this long since.
inline constexpr Duration kDistrustSilenceOf = 1s;

// Reading (gather.cc, sources.cc).

// How long a holder may stay silent before a read does without it for good (R11).
inline constexpr Duration kSilenceBeforeLost = 3s;
// Silence before the read began counts too, but every read gives the holder at least this long.
inline constexpr Duration kLastChance = 200ms;
// If more than this passes between two looks at the holders, this process stood still, and the rest
// does not count as their silence.
inline constexpr Duration kLongestCountedGap = 2 * kRetryHolderAfter;
// While too few holders are usable, each is asked this long after its last answer whether it has
// the fragment now, since repair may have rebuilt it.
inline constexpr Duration kSearchPeriod = 400ms;
// When too few holders have answered for this long, the list of holders may be out of date.
inline constexpr Duration kReportShortAfter = 100ms;
// A piece that is late for this long may have been lost with its connection, so it is asked for
// again. The time grows with each attempt, in case the holder is only very slow.
inline constexpr Duration kFirstReaskAfter = 6s;
// A block that fails its checksum this often, from fragments that pass theirs, is given up.
inline constexpr int kMaxMismatches = 4;

}  // namespace shardkeep

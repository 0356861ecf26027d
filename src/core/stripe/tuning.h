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

// Smaller fragments share messages. That copies them once more in the node, which up to this size
// costs less than a message of their own (journal/decisions/flow/batches.md).
inline constexpr size_t kLargestSmallFragmentBytes = 64 * kKiB;
// About what a record's header and its reply add to a batch, so that tiny ones fill a window too.
inline constexpr size_t kBatchedPutBytes = 64;
// Single reads share pieces only up to these bounds, so that a backlog can still be reordered.
inline constexpr size_t kSharedReadBytes = 8 * kKiB;
inline constexpr size_t kSharedReads = 64;
// Overwrites spread neighbouring blocks over several extents, each of which needs its own group.
inline constexpr size_t kMostFormingGroups = 32;
// Blocks whose common holders have been too few for this long go on one by one. Some may be on a
// spare slot that the others are not.
inline constexpr Duration kDisbandAfter = 500ms;

// A fragment does not count towards the promise if its holder has been silent for this long since.
inline constexpr Duration kDistrustSilenceOf = 1s;
// A block that fails its checksum this often, from fragments that pass theirs, is given up.
inline constexpr int kMaxMismatches = 4;
// A small block is then read from random slots, up to so often in all. One guess in three avoids a
// wrong fragment of a critical block, and one in 55 avoids three.
inline constexpr int kMaxGuessesAtWrongFragments = 500;

// A reader uses relays for this long after a holder has named them, or they have last delivered.
inline constexpr Duration kRelaysHoldFor = 5s;
inline constexpr Duration kAskOwnHostAgainAfter = 50ms;
inline constexpr Duration kWatchRelaysEvery = 20ms;
inline constexpr Duration kSkipRelayAfter = 50ms;  // Of silence.
inline constexpr size_t kRelayedRunBytes = 8 * kMiB;
inline constexpr int kRelayAttempts = 2;
// If they take longer, the reader asks only holders for a while.
inline constexpr Duration kRelaysLoadWithin = 5s;
inline constexpr Duration kDoWithoutRelaysFor = 30s;

}  // namespace shardkeep

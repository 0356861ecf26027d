// The limits and timeouts of `shardkeep serve`. docs/guides/http.md states them.
#pragma once

#include "base/bytes.h"
#include "base/runtime.h"

namespace shardkeep::serve {

inline constexpr size_t kMaxRequestHeadBytes = 16 * kKiB;  // With a token that has many prefixes.
inline constexpr size_t kMaxFrameLineBytes = 4 * kKiB;

// A connection may be idle for longer than the pools of Go and Node.js keep it, so that they close
// it first, and never send on one that is being closed.
inline constexpr Duration kIdleConnectionTime = 2min;
// A caller must send or take each piece of a body in this time.
inline constexpr Duration kBodyPieceTime = 30s;
inline constexpr size_t kPieceBytes = kMiB;
// The rest of a refused request is read for this long, or a reset would overtake the answer.
inline constexpr Duration kLingerTime = 2s;
// The pause after accept() fails, as it does while the process has no free descriptor.
inline constexpr Duration kServeAcceptPause = 100ms;
// The library needs the other descriptors to reach the nodes.
inline constexpr double kCallersShareOfDescriptors = 0.75;
// Beyond the limit, so many connections at a time are told why. Further ones are only closed.
inline constexpr size_t kMaxRefusalsAtOnce = 128;
// Of each connection. Only the pages that it touches take memory.
inline constexpr size_t kStackBytes = 256 * kKiB;

inline constexpr Duration kLongestRequestTimeout = 10min;
// A follower gets an empty line this often, which shows each end that the other is still there.
inline constexpr Duration kFollowersHeartbeat = 10s;

// Each token has a client, with a thread and connections of its own.
inline constexpr size_t kMaxTokens = 64;
// For the owners of one token, and again for its readers. A handle that has gone is made again.
inline constexpr size_t kMaxHandles = 65'536;
inline constexpr Duration kIdleHandleTime = 10min;
inline constexpr Duration kHandleSweepPeriod = 1min;

// A long body is stored in commits of this size.
inline constexpr size_t kUploadStepBytes = 32 * kMiB;
// A repeated write is compared with the session in batches of this size, or one block more.
inline constexpr size_t kBytesComparedAtOnce = 4 * kMiB;
// A stream reads ahead by this share of the free memory, within these bounds.
inline constexpr double kStreamsShareOfMemory = 1.0 / 16;
inline constexpr size_t kLeastReadAheadBytes = 64 * kKiB;
inline constexpr size_t kMostReadAheadBytes = 64 * kMiB;
// Blocks that are ready are sent together, up to this many or kPieceBytes.
inline constexpr size_t kBlocksInOneSend = 64;

}  // namespace shardkeep::serve

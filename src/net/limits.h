// Every bound of the transport.
#pragma once

#include "base/runtime.h"

namespace shardkeep::net {

inline constexpr size_t kMaxHeaderBytes = 4 * kMiB;
inline constexpr size_t kMaxPayloadBytes = 16 * kMiB;

// Takes many small frames in one system call. At most this much of a payload is ever copied.
inline constexpr size_t kReadAheadBytes = 16 * kKiB;
// What one system call may send. An urgent frame waits behind at most one batch.
inline constexpr size_t kBatchBytes = 128 * kKiB;
inline constexpr size_t kBatchFrames = 64;
// A smaller payload is cheaper to copy than to send from its file with a call of its own.
inline constexpr size_t kMinSendfileBytes = 64 * kKiB;
// A waiting frame goes next once this many times its own size has overtaken it.
inline constexpr size_t kOvertakingFactor = 16;

// What a connection may do, in each direction, before the others get their turn.
inline constexpr size_t kTurnBytes = 1 * kMiB;
inline constexpr size_t kTurnFrames = 256;

// A caller with more calls than this on one connection is told UNREACHABLE.
inline constexpr size_t kMaxOpenCalls = 65'536;
// A server stops reading from a connection that is beyond either of these.
inline constexpr size_t kMaxOwedReplies = 8192;
inline constexpr size_t kMaxQueuedReplyBytes = 64 * kMiB;
inline constexpr size_t kMaxAcceptedConnections = 100'000;

inline constexpr Duration kFirstRedialDelay = 50ms;
inline constexpr Duration kMaxRedialDelay = 400ms;
inline constexpr Duration kDialTimeout = 2s;
// A caller closes a connection that it has not used for between one and two of these.
inline constexpr Duration kIdlePeriod = 3min;

// A server looks at each connection this often. It closes one whose caller is a stranger, and one
// that has completed no frame for so many looks.
inline constexpr Duration kLookPeriod = 10s;
inline constexpr int kMaxIdleLooks = 60;
inline constexpr int kMaxLooksAtOneFragment = 12;  // It pins a part of the arena.
// What a secure node reads from a caller that has yet to say who it is.
inline constexpr size_t kMaxStrangerHeaderBytes = 8 * kKiB;
inline constexpr size_t kMaxStrangerOwedReplies = 64;

}  // namespace shardkeep::net

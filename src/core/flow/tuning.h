// The parameters of flow control, of hedging, and of judging other nodes.
// docs/internals/flow-control.md explains the design. Nothing here describes a network: each figure
// is a number of bytes, a number of round trips, or a cost of the hosts themselves.
#pragma once

#include "base/runtime.h"

namespace shardkeep::flow {

// How many of its own bytes a flow keeps waiting in the network's queues. Flows that meet on a link
// share it in proportion to this. It is large enough that a link does not run dry when several
// holders answer late.
inline constexpr size_t kQueuedBytes = 256 * kKiB;
// The same for writes. They have one sender, which keeps its link busy with little, and a write
// that overflows a shallow buffer waits for TCP's retransmission timer.
inline constexpr size_t kQueuedWriteBytes = 64 * kKiB;
// The same for a flow that yields: repair always, and a bulk stream while critical ones are under
// way.
inline constexpr size_t kQueuedBytesWhenYielding = 8 * kKiB;
// On a very slow link a flow queues no more than this long, so that its own queue does not make
// holders seem silent.
inline constexpr Duration kLongestQueueing = 100ms;

// A piece is what arrives in this time, so that messages cost a host the same share of a core on
// any link. Below the smallest size, headers would cost more than 1% of the link.
inline constexpr Duration kPieceTime = 250us;
inline constexpr size_t kSmallestPieceBytes = 16 * kKiB;
inline constexpr size_t kLargestPieceBytes = 512 * kKiB;
// Pieces arrive in bursts, so a flow that does not yield may always have this many queued.
inline constexpr double kQueuedPieces = 4;

// Jitter looks like a queue, and grows with the length of a path. So a flow that does not yield may
// queue for twice its least round trip, within these bounds.
inline constexpr Duration kMostJitter = 3ms;
inline constexpr size_t kMaxBytesForJitter = 1 * kMiB;

// What a flow may ask for in advance because its own thread is often late in reading.
inline constexpr size_t kMaxBytesForOwnWait = 8 * kMiB;
inline constexpr size_t kMaxWindowBytes = 64 * kMiB;

// A path's delay is the least that was seen in the last one or two of these periods. A path that
// has become longer is therefore taken for a queue for at most two. A flow that has been busy for a
// whole period lets its queue drain once, so that the least delay is really seen.
inline constexpr Duration kBaseDelayPeriod = 1500ms;

// Hedges may add one byte for this many that arrive, so that they cannot feed an overload. The
// burst is enough for one block whose holders have all just failed.
inline constexpr size_t kBytesPerHedgedByte = 32;
inline constexpr size_t kHedgeBurstBytes = 2 * kMiB;

// A node that lost to a hedge is avoided for this many times as long as it took. Each process then
// spends at most that share of the node's time on finding out whether it has recovered.
inline constexpr int kSlowFactor = 16;
inline constexpr Duration kLongestSlow = 10s;

// A node is silent when it has owed an answer for longer than answers usually take, within these
// bounds. A busy host can keep a thread waiting for a core for about as long as the first.
inline constexpr Duration kLeastSilence = 20ms;
inline constexpr Duration kMostSilence = 1s;

// A silent node is pinged this often, so that its return is noticed, until nobody has wanted it for
// the last of these times. One timer looks at all such nodes, twice in each period.
inline constexpr Duration kSilentPeerPingPeriod = 500ms;
inline constexpr Duration kSilentPeerCheckPeriod = kSilentPeerPingPeriod / 2;
inline constexpr Duration kWatchedAfterLastUse = 10s;
// If no node at all answers for longer than this, the fault may be ours, so the rest of that time
// does not count towards giving a holder up.
inline constexpr Duration kLongestWitnessedGap = 1s;
// The calls to one node that stay open after their callers have lost interest.
inline constexpr size_t kMaxUnattendedCalls = 64;

// A slot that refuses a fragment as full is not offered another for this long.
inline constexpr Duration kFullFor = 500ms;
// A refusal by a quota is remembered long enough for a waiting record to be refused several times.
inline constexpr Duration kAtQuotaFor = 4 * kFullFor;

// A holder tells bulk streams to yield if one of the last so many pieces that it served was
// critical, and a stream that is told so yields for as many of its own.
inline constexpr int kContendedPieces = 128;

// Pieces up to this size share a message with others for the same slot. That copies them once more
// at each end, which costs less than a message of their own.
inline constexpr size_t kLargestBatchedBytes = 8 * kKiB;

}  // namespace shardkeep::flow

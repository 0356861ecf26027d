// The parameters of flow control, and all the times by which a process judges lateness.
// docs/internals/flow-control.md and lateness.md explain the designs. Nothing here describes a
// network: each figure is a number of bytes or round trips, or a cost of the hosts themselves.
#pragma once

#include "base/runtime.h"

namespace shardkeep::flow {

// A flow of weight 1 keeps this many of its own bytes waiting in the network's queues, which is
// half a row of the smallest pieces. Flows that meet on a link share it in proportion to this.
inline constexpr size_t kQueuedBytes = 64 * kKiB;
// It also keeps queued what it moves in one round trip of its empty path, within these times, so
// that the link does not run dry. The least is for the bursts in which hosts send and receive.
inline constexpr Duration kLeastQueueing = 1ms;
inline constexpr Duration kMostJitter = 4ms;
// A stream's queue stands for seconds, and every round trip of a working session waits in it. So on
// a short path that allowance is at most one piece of the largest size.
inline constexpr size_t kMostStreamQueueBytes = 512 * kKiB;
// Where the delay changes much from one piece to the next, pieces seem to wait although the link
// has room. A stream therefore keeps queued at least what it moves in this many times that jitter.
inline constexpr int kQueueingPerJitter = 8;
// Flows' own bursts cause jitter too, so only this much of it counts, and no more than the round
// trip exceeds that of a short path. A short path is a few switches, whose only waits are queues.
inline constexpr Duration kMostCountedJitter = 1ms;
inline constexpr Duration kShortPath = 500us;
// If its thread is often late in reading, it keeps queued what arrives meanwhile, up to one usual
// block. A thread that needs more is short of processor time, which no queue can make up for.
inline constexpr size_t kMostAbsenceBytes = 2 * kMiB;
// A wait of up to this long, wherever it is, counts as timely. A flow keeps no more in flight than
// it moves in this time, so that a backlog stays in the process, where it can be reordered.
inline constexpr Duration kLongestQueueing = 100ms;
// A single read or write takes several round trips, so its pieces may wait for only a part of that.
inline constexpr Duration kLongestCallQueueing = kLongestQueueing / 4;

// The weights of the flows other than streams, which have 1. A write with less would take too long
// beside the many flows of repair, and with more it would slow reads. A bulk stream yields while
// its holders serve critical ones, and repair while they serve any stream.
inline constexpr double kInteractiveWeight = 4;
inline constexpr double kWriteWeight = 2;
inline constexpr double kRepairWeight = 1.0 / 8;
inline constexpr double kYieldingWeight = 1.0 / 16;
// Blocks with no margin cannot wait for the readers to go away. Each node fetches at least this
// much for them, whatever queues it meets.
inline constexpr double kLeastUrgentBytesPerS = 1e6;
// A flow yields for this many of its round trips after such a holder's reply. That is long enough
// to come round to the same holder with one piece in flight.
inline constexpr int kRoundTripsOfYielding = 16;

// A node counts as serving working sessions for this long after one of their reads.
inline constexpr Duration kWorkingAfterRead = 1s;
// Beside those, a resume that needs no more than this long at this rate goes no faster. It would
// gain a fraction of a second by filling links and cores, and multiply the others' latency
// meanwhile.
inline constexpr Duration kLongestGentleResume = 500ms;
inline constexpr double kGentleResumeBytesPerS = 250e6;
// Paced work may catch up by this much, since timers fire late.
inline constexpr Duration kPacingSlack = 1ms;

// A process that reads more slowly than its link delivers keeps no more than this waiting in its
// own sockets. That is eight usual blocks: work for all its threads, and for the time in which
// its next requests gather. It fits in the sockets' buffers (io/net/limits.h).
inline constexpr size_t kMostUnreadBytes = 16 * kMiB;

// A window that meets no queue grows at most by this factor in a round trip.
inline constexpr int kMostGrowth = 4;
inline constexpr size_t kSmallestWindowBytes = 1 * kKiB;
inline constexpr size_t kLargestWindowBytes = 64 * kMiB;

// A window holds two rows of the usual code, so that one slow holder does not idle the others.
// Below the smallest size of a piece, headers would cost more than 1% of the link.
inline constexpr size_t kPiecesPerWindow = 16;
inline constexpr size_t kSmallestPieceBytes = 16 * kKiB;
inline constexpr size_t kLargestPieceBytes = 512 * kKiB;
// A write costs the holders about three reads. So while new reads are waiting for slow holders,
// writes keep only this many pieces in flight, or they would take most of the holders' time.
inline constexpr size_t kPiecesBesideBacklog = kPiecesPerWindow / 4;
// A small window on a fast link would make messages cost more of the hosts' time than their bytes.
// So pieces are at least what the flow moves in this time, up to 64 KiB except for repair's.
inline constexpr Duration kLeastPieceTime = 500us;

// A path's delay is the least that was seen in the last one or two of these periods. A path that
// has become longer is therefore taken for a queue for at most two. A flow that has been busy for a
// whole period lets its queue drain once, so that the least delay is really seen.
inline constexpr Duration kBaseDelayPeriod = 1500ms;

// The calls of each class that may wait for their turn. One takes about a kilobyte.
inline constexpr size_t kMaxWaitingCalls = size_t{1} << 18;
// While a call has waited for this long, one turn in so many goes to the oldest. A larger share
// would leave less for new calls after an overload, and so they would be late for longer.
inline constexpr Duration kStarvingAfter = 500ms;
inline constexpr int kTurnsPerStarvingCall = 4;
// A backlog's trend is judged over periods of at least this length and this many turns. It is
// steady if it has changed by at most one call for so many turns.
inline constexpr Duration kLeastTimeOfTrend = 1s;
inline constexpr size_t kLeastTurnsOfTrend = 16;
inline constexpr size_t kTurnsPerSteadyChange = 8;
// In a steady backlog, the oldest call gets most turns once it has waited for this part of its
// timeout.
inline constexpr int kTimeoutOverLongWait = 8;

// An answer is late when it takes longer than answers usually take, within these bounds. A busy
// host can keep a thread waiting for a core for about as long as the first.
inline constexpr Duration kLeastSilence = 20ms;
inline constexpr Duration kMostSilence = 1s;
// A peer that has ignored this process for this long has failed (R11).
inline constexpr Duration kSilenceBeforeLost = 3s;
// After this long without a byte, a caller stops waiting for it whatever the other nodes think.
// With the check of the manifest that follows, a call ends as lost for now after about 10 s.
inline constexpr Duration kSilenceInAnyCase = 9500ms;
// What the budget or the verdict on itself puts off, a process does after this long anyway.
inline constexpr Duration kPatience = 2 * kSilenceBeforeLost;
// A peer that refuses connections, or lacks a fragment, is asked again this often. A peer must also
// be silent for this long before a round or a repair pass goes on without it.
inline constexpr Duration kPingPeriod = 500ms;
// A peer whose answers take this long may seem dead to others, so a process that gets them vouches
// for it, at most this often (R11).
inline constexpr Duration kVouchAfter = 1s;
// It does so to one of this many peers that have lately answered in good time.
inline constexpr size_t kTimelyPeers = 5;
// A peer that nobody has wanted for this long is no longer pinged, avoided as slow, or a witness.
inline constexpr Duration kWatchedAfterLastUse = 10s;

// A process judges itself by this many of the peers that it has asked last, which is about one
// extent's. It blames itself if most of them are late, and more than three racks and a frozen node
// would explain.
inline constexpr size_t kWitnesses = 16;
inline constexpr size_t kOrdinaryFailures = 4;

// The budget for reactions to lateness, in messages. Each timely answer adds one. It covers a
// failure in the midst of the largest window, with a ping to each of the peers in use.
inline constexpr int kBudgetMessages = 512;
// While a process blames itself, reactions cost this many times as much. A slow answer earns as
// many times less.
inline constexpr int kStrainFactor = 16;
// A reaction that nothing depends on must leave this many times its cost in the budget.
inline constexpr int kSpeculationReserve = 8;
// A ping costs more than its answer earns, so that pings cannot sustain each other.
inline constexpr int kPingCost = 4;
// A hedge for a holder that may well deliver costs this many messages, so such hedges add about 3%
// to the bytes.
inline constexpr int kDoubtfulHedgeCost = 32;

// A node that lost to a hedge is avoided for this many times as long as it took. Each process then
// spends at most that share of the node's time on finding out whether it has recovered.
inline constexpr int kSlowFactor = 16;
// The calls to one node that stay open after their callers have lost interest.
inline constexpr size_t kMaxUnattendedCalls = 64;

// A slot that refuses a fragment as full is not offered another for this long.
inline constexpr Duration kFullFor = 500ms;
// A refusal by a quota is remembered long enough for a waiting record to be refused several times.
inline constexpr Duration kAtQuotaFor = 4 * kFullFor;

}  // namespace shardkeep::flow

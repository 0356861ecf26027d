// The timeouts and thresholds of the catalog. Most of them keep a large cluster from overloading
// etcd. The delays that grow with its size are in fleet_pace.h.
#pragma once

#include "base/runtime.h"

namespace shardkeep {

// Calls to etcd (kv_client.cc; journal/decisions/membership/etcd-client.md has the measurements).

// A call fails after this long, which leaves time for etcd to elect a new leader.
inline constexpr Duration kEtcdDeadline = 3s;
// The calls that one node has in flight at etcd's leader. Only a few may be background calls, so
// that repair cannot delay a resume.
inline constexpr size_t kMaxEtcdCalls = 8;
inline constexpr size_t kMaxBackgroundEtcdCalls = 2;
// The calls that may queue behind those. Further ones fail at once, which bounds memory.
inline constexpr size_t kMaxQueuedEtcdCalls = 4096;
// A write that takes longer than this has waited in a queue. Its node then rests in proportion, so
// that the whole fleet has about this many changes under way (write_pacer.h).
inline constexpr Duration kEtcdBusyAfter = 250ms;
inline constexpr int kFleetChangesInFlight = 500;
// The further members that a hedged read asks: enough to reach a live one when three are dead.
inline constexpr size_t kEtcdHedgeMembers = 3;
// While a call waits for the leader, cheap local reads (probes) find out whether its member has
// died or the leader has changed. The first comes after a healthy call would have ended, and the
// others often enough to add little to an election.
inline constexpr Duration kFirstEtcdProbe = 20ms;
inline constexpr Duration kEtcdProbePeriod = 50ms;
// Probes are at least this many read times apart, or they would keep a busy etcd busy.
inline constexpr int kReadTimesPerEtcdProbe = 24;
// A call is sent to another member once probes show that its own has committed nothing for at least
// this long, because a member that is cut off from the leader still answers them.
inline constexpr Duration kEtcdResendPeriod = 1s;
// How often probes may move a call within that period. Each move may make etcd do the work again.
inline constexpr int kMaxMovesPerResend = 2;

// The catalog (catalog.cc, recent_values.h, write_probe.cc).

// The pause between attempts to reach etcd while a node starts.
inline constexpr Duration kCatalogOpenRetryDelay = 250ms;
// So that the alarm about a refused compaction ends soon after its cause.
inline constexpr Duration kRefusedCompactionRetryDelay = 10s;
// A compare-and-swap gives up after losing this many races, rather than retrying without end.
inline constexpr int kMaxSwapTries = 32;
// A node remembers this many recent values, of at most this size, so that a swap can start without
// a read. Together they take at most 4 MiB.
inline constexpr size_t kMaxRecentValues = 256;
inline constexpr size_t kMaxRecentValueBytes = 16 * kKiB;
// How long a background swap may start from such a value. A stale one only costs a failed swap.
inline constexpr Duration kBackgroundGuessLifetime = 20s;
// Nothing reads etcd's old revisions, and they fill its quota. So writers draw lots, of which one
// wins for about this many bytes written, and the winner may compact the history (compacting.cc).
inline constexpr uint64_t kMeanBytesPerWinningLot = 32 * kMiB;
// A compaction walks every key. So it waits until the history is this part of the database, but
// for no more wins than make a gibibyte.
inline constexpr uint64_t kHistoryIsOneIn = 4;
inline constexpr uint64_t kMostWinsPerCompaction = 32;
// The pause between a node's checks that etcd accepts writes. It grows with the cluster, so that
// all nodes together probe at most 40 times a second.
inline constexpr Duration kWriteProbePause = 5s;
inline constexpr Duration kWriteProbePausePerMember = 25ms;
// A node probes this many times as often under an alarm, which ends only once every node has
// probed.
inline constexpr int kWriteProbeSpeedupUnderAlarm = 4;
// etcd counts as out of reach after this many probes in a row got no answer. One may have met an
// election.
inline constexpr int kProbesBeforeOutOfReach = 2;

// Transactions that many changes share (core/manifests/clerks.h).

// In a large repair, a change waits up to this long for others. That fills a group of some fifty
// from 250 changes a second on. One that somebody is waiting for gets the shorter time.
inline constexpr Duration kLongestWaitForAGroup = 200ms;
inline constexpr Duration kShortWaitForAGroup = 20ms;
// Creations and deletions share transactions too, for a while, once etcd's writes have on average
// been closer together than this. That is about a third of what seven members can take.
inline constexpr Duration kCrowdedEtcdWriteGap = 500us;
inline constexpr Duration kEtcdPaceMeasuredOver = 250ms;
inline constexpr Duration kCrowdedEtcdSharedFor = 5s;

}  // namespace shardkeep

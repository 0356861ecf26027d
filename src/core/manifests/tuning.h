// The timeouts and thresholds for listing, announcing and changing manifests.
#pragma once

#include "base/runtime.h"

namespace shardkeep {

// Listings (name_lister.cc).

// The session names in one page of a listing, which bounds the size of etcd's reply.
inline constexpr uint32_t kNamesPerPage = 1000;
// A node remembers how dense the names of so many pages were, to guess the ranges of the next.
inline constexpr size_t kListingsRemembered = 32;

// Hints to holders (announcer.cc).

// Hints about changed manifests go out in bursts. A long session has over a hundred holders, and
// telling all at once would delay this node's reads.
inline constexpr int kHintsPerBurst = 8;
inline constexpr Duration kPauseBetweenHintBursts = 1ms;
// A node that creates or deletes more than so many sessions in this period sends those hints at its
// end, up to so many in a message. A new session's steward is told at once all the same.
inline constexpr Duration kHintBatchPeriod = 500ms;
inline constexpr int kChangesBeforeHintBatches = 8;
inline constexpr size_t kMaxHintsInBatch = 16;
// A hint is dropped after this long, or if it is the oldest of too many. That is harmless, because
// holders also read their manifests from etcd.
inline constexpr Duration kHintTimeout = 5s;
inline constexpr size_t kMaxHintsInFlight = 8192;

// Snapshots (snapshot_sweeper.cc).

// A sweep waits this long, so that it covers many drops or many forks that have gone. A line of 32
// retired ancestors then goes in about a minute.
inline constexpr Duration kSnapshotsSweptAfter = 2s;
inline constexpr size_t kSweepsAtOnce = 16;
inline constexpr size_t kMaxSweepsWaiting = 65536;  // Further ones are left to their stewards.
inline constexpr uint32_t kForkKeysPerPage = 512;
// A change that drops more writes one tombstone for all, which holds up the forks of the others.
inline constexpr size_t kMaxTombstonesOfSnapshots = 8;

// Transactions that many changes share (clerks.cc, group_commit.cc).

// This is well within etcd's limit for a request.
inline constexpr size_t kMaxGroupBytes = 512 * kKiB;
// At etcd's full pace, each of the most clerks spends about a tenth of a core. With more, their
// groups would not fill.
inline constexpr size_t kMembersPerClerk = 64;
inline constexpr size_t kMostClerks = 16;
inline constexpr size_t kMaxCommitsOfAClerk = 8192;
// A caller whose answer is due pings its clerk this often. A change that somebody waits for does
// without the clerk after this much silence.
inline constexpr Duration kClerkWatchPeriod = 250ms;
inline constexpr Duration kClerkSilentAfter = 500ms;
// After a clerk has failed, all changes go to etcd for as long as gossip needs to report a death.
inline constexpr Duration kClerkAvoidedFor = 4s;

}  // namespace shardkeep

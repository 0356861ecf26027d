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

// Transactions that many changes share (clerks.cc, group_commit.cc).

// This is well within etcd's limit for a request.
inline constexpr size_t kMaxGroupBytes = 512 * kKiB;
// At etcd's full pace, a clerk among 4,000 nodes then spends about a tenth of a core.
inline constexpr size_t kMembersPerClerk = 256;
inline constexpr size_t kMaxCommitsOfAClerk = 8192;
// A caller whose answer is due pings its clerk this often, and does without it after this much
// silence. It then goes to etcd itself for as long as gossip needs to report a death.
inline constexpr Duration kClerkWatchPeriod = 250ms;
inline constexpr Duration kClerkSilentAfter = 500ms;
inline constexpr Duration kClerkAvoidedFor = 4s;

}  // namespace shardkeep

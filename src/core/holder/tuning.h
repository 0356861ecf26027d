// The pace of a holder's background work, and the size of its replies. A node has one thread, so
// most of these bound how long one event can delay a read.
#pragma once

#include "base/runtime.h"

namespace shardkeep {

// Listings (listing.cc).

// A page of a listing ends at the first new record number beyond either of these. Reading and
// sending one page takes a fraction of a millisecond.
inline constexpr size_t kListingPageBytes = 128 * kKiB;
inline constexpr int kListingPageRecords = 512;
// A listing that verifies fragments also ends its page after this many of their bytes.
inline constexpr size_t kListingPageVerifiedBytes = 2 * kMiB;
// The same for an outline, which reads no header. This is twice the records of a full extent.
inline constexpr size_t kOutlineRecords = 8192;

// Keeping copies of manifests current (manifest_cache.cc).

// Each read from etcd covers this many sessions, and the pause between reads grows with the
// cluster. All nodes together therefore read about a thousand manifests a second, however many
// there are.
inline constexpr size_t kManifestsPerRefresh = 10;
inline constexpr Duration kRefreshPausePerMember = 10ms;
// A node that has just started reads its share of this many at a time, if that is more. The fewer
// the nodes, the more sessions each holds, and it is not ready until it has read them all.
inline constexpr size_t kManifestsPerCatchUpOfAll = 20'000;
// Likewise for those that it reads again, with the usual pause, after the members have changed.
inline constexpr size_t kManifestsPerRereadOfAll = 1000;
// While etcd answers within this long, each such read is twice as large as the last.
inline constexpr Duration kQuickCatchUpRead = 50ms;
// The least pause after a complete sweep or a failed read. Hints bring most changes sooner.
inline constexpr Duration kRefreshSweepPause = 3s;
// A session that is being created is not read for this long. A busy gateway's hint takes half a
// second.
inline constexpr Duration kHintExpectedWithin = 1s;
// A manifest that cannot be parsed is read again after this long, so that the sweep can go on.
inline constexpr Duration kRetryUnreadableAfter = 30s;
// A parsed manifest takes thirty times the memory of a shelved one. So it is dropped once nothing
// has looked at it for about this long, which is checked for so many in one event.
inline constexpr Duration kParsedManifestKeptFor = 1s;
inline constexpr size_t kManifestsDroppedPerStep = 256;
// One with more extents stays parsed. Its session's data dwarfs it, and parsing would delay reads.
inline constexpr int kMaxShelvedExtents = 16;
// The first read comes soon after the start, because a steward can do nothing without manifests.
inline constexpr Duration kFirstRefreshDelay = 500ms;

// Notes of dropped extents (drop_notes.cc).

// The ranges that a slot of the open extent takes. They are rewritten with every vote, and most
// sessions have one or two.
inline constexpr size_t kMaxDropNoteRanges = 64;
// A request takes no further stub once it has this many, so that a slot can always take some.
inline constexpr size_t kDropNoteRangesAtOnce = 16;
// A node with less free memory takes no note.
inline constexpr size_t kRoomForDropNoteBytes = 2 * kKiB;
// A stub's vote, with its entry's version, fits the room that every slot has for its vote.
inline constexpr size_t kMaxStubVoteBytes = 100;
// How long a node waits for the open extent's slots, and then before it tries another session. A
// stub that stays costs a few hundred bytes, so there is no hurry.
inline constexpr Duration kDropNoteTimeout = 1s;
inline constexpr Duration kDropNoteRetryPause = 1s;

// Garbage collection (garbage_collector.cc).

// The sessions that one round examines for garbage, and that one request to etcd asks about.
inline constexpr size_t kSessionsPerGcSweep = 32;
inline constexpr size_t kSessionsPerProof = 50;
// The pause between rounds grows with the cluster, so that all nodes together ask etcd for at most
// about 200 proofs a second.
inline constexpr Duration kGcPausePerMember = 5ms;
// A node that has the garbage for a whole proof waits only this long, so collection keeps up with
// any rate of deletions. Proofs still wait for their turn while etcd is slow (write_pacer.h).
inline constexpr Duration kGcPauseWithABacklog = 2ms;
// The pause when there is no garbage, or etcd has failed. A changed manifest ends an idle pause.
inline constexpr Duration kGcIdlePause = 5s;
// The records freed in one event. Requests are served between events.
inline constexpr size_t kRecordsFreedPerStep = 512;
// How long the first extent of a session waits for the session to appear in etcd. It is far longer
// than any creation takes, because an unused extent costs little. A drained node waits as long for
// any other extent.
inline constexpr Duration kCreationGrace = 10min;
// The same for a draft. One that is discarded before its first write, as in every import of a bad
// file, leaves slots that look as if it were yet to be created.
inline constexpr Duration kDraftCreationGrace = 30s;

// Pauses that grow with the cluster assume at least this many members, so that the nodes of a small
// cluster do not poll etcd constantly.
inline constexpr int64_t kMinMembersForPacing = 20;

// Readers' holds (held_fragments.cc).

// A node holds fragments freely while this part of its arena is free. After that they may take this
// part of what is free, which is too little to make it evict or refuse much sooner.
inline constexpr uint64_t kHoldsSpareOneIn = 4;
// A fragment counts as at least this much, which bounds the number of tiny ones on the heap.
inline constexpr size_t kLeastHeldCharge = kKiB;
// The readers of one session whose holds count. Each release is compared with all of them.
inline constexpr size_t kMaxHoldsOfSession = 256;
// How long a hold lasts unless it is repeated, which a reader does every kHoldRenewalPeriod.
inline constexpr Duration kHoldLifetime = 10s;
// How often holds are checked for having run out or shrunk.
inline constexpr Duration kHoldSweepPeriod = 250ms;

// The most that the pieces of unfinished fragments may take on the heap. It is enough for two
// hundred writers of 2 MiB blocks at once, and for two fragments of the largest size.
inline constexpr size_t kMaxPartialBytes = 48 * kMiB;
// A piece counts as at least this much, which bounds the number of tiny ones.
inline constexpr size_t kLeastPieceCharge = 16 * kKiB;
// The most unfinished fragments, with those in the arena, and the most separate ranges of one. An
// honest writer sends its pieces in order.
inline constexpr size_t kMaxPartials = 65'536;
inline constexpr size_t kMaxPartialRanges = 64;
// A fragment that gets no piece for this long is dropped. By then its writer has started it again.
inline constexpr Duration kPartialLifetime = 5s;

// Fragments below this size are copied in less time than it takes to lend each from the arena.
inline constexpr size_t kLeastLentBytes = 2 * kKiB;

// A search by owner may be 10 s late (R22). A new session's manifest has nearly always arrived by
// this time, so the search need not name every session that is being created.
inline constexpr Duration kNewSessionMayBeMissedFor = 5s;
// A node that has just started cannot tell the owners of sessions whose manifests it has yet to
// read. The caller would have to open each, so with more than these the node does not answer.
inline constexpr size_t kMostUnreadSessionsNamed = 256;
// So at most about a third of the index of labels is out of date.
inline constexpr int kLabelsCheckedPerNote = 3;

// Followers' Waits (waiters.cc).

// A Wait is answered after this long even if nothing has changed, so that the next goes to another
// slot. With 1 s, a thousand idle followers cost 0.6 cores (journal/decisions/log/following.md).
inline constexpr Duration kWaitFor = 4s;
inline constexpr Duration kWaitersTick = 500ms;
// Half of the replies that one connection may be owed, so Waits never hold up other requests.
// Followers beyond that poll.
inline constexpr size_t kMaxWaiters = 4096;
// A slot's rate of hints. The burst lets 500 followers hear of an occasional write at once.
inline constexpr Duration kTimePerHint = 10ms;
inline constexpr int kHintsInABurst = 80;

}  // namespace shardkeep

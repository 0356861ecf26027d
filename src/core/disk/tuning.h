// The timeouts and thresholds of a node's disk.
#pragma once

#include <array>

#include "base/runtime.h"

namespace shardkeep::disk {

// A commit's fragments of one holding share pages if they are smaller than this. So padding costs a
// larger one at most a sixteenth.
inline constexpr size_t kSharesPagesBelowBytes = 64 * kKiB;
// If they would leave most of their one page empty, they go into the index.
inline constexpr size_t kInIndexBelowBytes = 2 * kKiB;
// What the index is charged for an entry beside its header or its state: the key and a few numbers.
inline constexpr size_t kIndexEntryCharge = 64;
// An index that outgrows its share borrows this much of the file for each byte, since
// compaction copies entries before it deletes them. Headers borrow one byte more.
inline constexpr uint64_t kLentBytesPerIndexByte = 2;
// It borrows in steps of this share of its own size, so that few commits have to.
inline constexpr uint64_t kLoanStepOneIn = 64;
inline constexpr uint64_t kLargestLoanStepBytes = 4 * kMiB;

// A node takes no Put while this much waits for its disk. It also bounds what a start verifies.
inline constexpr size_t kMaxUncommittedBytes = 64 * kMiB;
// What buffers may take from the heap while all of the cache is being written or sent.
inline constexpr size_t kMaxCacheOverflowBytes = 2 * kMaxUncommittedBytes;
// A write that found no buffer is answered once its bytes have been skipped, which may take so
// long.
inline constexpr Duration kBusyAfterLackOfBuffer = 10s;
// The cache's unit. Each cached fragment costs about a quarter of this on the heap.
inline constexpr size_t kCacheCellBytes = kKiB;
// A search for room in the cache spares at most so many fragments, which bounds its time.
inline constexpr size_t kMostCachedSpared = 256;
// What bulk streams and repair have loaded displaces other fragments from only this share of the
// cache.
inline constexpr uint64_t kPassingCachedOneIn = 8;
// The headers of holdings that were used lately stay on the heap, up to this much of the index,
// or a 32nd of the cache.
inline constexpr size_t kMaxLoadedIndexBytes = 32 * kMiB;
// Those in use may take more. Sessions that are read side by side would otherwise load all their
// headers again for every request.
inline constexpr Duration kHeadersInUseFor = 2s;
inline constexpr size_t kMaxIndexBytesInUse = 128 * kMiB;

// A commit waits in the device behind the reads that have begun. So a node that has lately written
// begins no further read while so much is being read, and any other node at eight times that.
inline constexpr size_t kReadingBesideCommitsBytes = 512 * kKiB;
inline constexpr size_t kReadingAloneBytes = 8 * kReadingBesideCommitsBytes;
inline constexpr Duration kCommitsExpectedFor = 1s;
// The weights by which busy lanes share a disk, in the order of read_queue.h. Blocks without a
// margin get two thirds of it beside streams, and a fifth beside critical reads.
inline constexpr std::array<uint64_t, 10> kLaneWeights{64, 32, 16, 16, 8, 4, 2, 2, 2, 1};
// A smaller read counts as this much, since it takes a device about as long.
inline constexpr uint64_t kLeastBytesOfARead = 16 * kKiB;
// The scrubber passes over fragments while so much waits to be read.
inline constexpr size_t kMaxBytesBeforeScrub = 32 * kMiB;
// A failing read can occupy a device for long, so fragments that had one are tried again slowly.
inline constexpr Duration kUnreadableRetryPause = 2s;

// Healthy disks take milliseconds, and busy ones up to a second. After this long, the node refuses
// what would wait for its disk, so that callers turn to others.
inline constexpr Duration kStalledAfter = 2s;
// And after this long it counts as switched off, so that repair replaces it.
inline constexpr Duration kHungAfter = 30s;
// A node raises an alarm after so many commits in a row that were this slow.
inline constexpr Duration kSlowCommit = 1s;
inline constexpr int kSlowCommitsForAnAlarm = 3;
// That alarm and the one for a failed read last so long after the last sign, since callers avoid a
// slow disk, and repair soon replaces what it cannot read.
inline constexpr Duration kDiskAlarmDuration = 10min;

// How often a node whose votes have changed stamps its disk: the longer of these (R17). So a
// cluster of any size costs etcd at most 33 writes a second.
inline constexpr Duration kLeastStampPeriod = 2s;
inline constexpr Duration kStampPeriodPerMember = 30ms;
// Sessions wait for a node's first stamp, so it is tried again sooner.
inline constexpr int kFirstStampTriesPerPeriod = 8;
// A disk speaks for so many incarnations even if they hold no slot. So a machine that was down may
// reboot this often before it takes its absent slots (R3).
inline constexpr int kLatestIncarnations = 8;
// A member's record names at most so many. Repair takes older cold votes for lost, and replaces
// them.
inline constexpr size_t kMostColdIncarnations = 12;

}  // namespace shardkeep::disk

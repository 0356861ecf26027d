// The pace of the procedure after a rollback of etcd.
#pragma once

#include "base/runtime.h"

namespace shardkeep::epoch {

// A page of a node's holdings ends beyond this. The command keeps one of each member in memory.
inline constexpr size_t kHoldingsPageBytes = 32 * kKiB;
// A page of the spared sessions ends after so many holdings, which takes a few milliseconds.
inline constexpr size_t kHoldingsExaminedPerPage = 512;
// So many records of a spared session are searched for a fragment that shows its code.
inline constexpr size_t kRecordsExaminedForTheCode = 32;
// The pages that it asks for at once, which take less than a second at 100 Mbit/s, and how long a
// member may take before it counts as silent.
inline constexpr size_t kPagesAtOnce = 256;
inline constexpr Duration kHoldingsPageTimeout = 3s;
// The slots of one session whose headers are listed at once, which is about one extent's.
inline constexpr size_t kSlotsListedAtOnce = 16;
// For a page of a slot's headers. Those of all sessions that are being checked may be ahead of it.
inline constexpr Duration kHeadersPageTimeout = 10s;
// The sessions that the procedure works on at once, and the requests that one node takes.
inline constexpr size_t kSessionsAtOnce = 64;
inline constexpr size_t kMaxRequestsAtOnce = 256;
// A node may have several calls to make to etcd before it answers.
inline constexpr Duration kSeedTimeout = 10s;
// Before a session is tried again, or the seeds are asked again.
inline constexpr Duration kRetryPause = 1s;
// Nodes need about a second to enter a new epoch. New extents would otherwise go to the quickest.
inline constexpr Duration kTimeToEnter = 3s;

}  // namespace shardkeep::epoch

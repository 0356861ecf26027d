// Checks whether a session is stored as it should be, from the arenas and the true manifest.
#pragma once

#include <string>

#include "sim/campaign/ack_tracker.h"
#include "sim/campaign/fault_ledger.h"

namespace shardkeep::sim {

// Empty if repair has nothing left to do. `log` says which records are live.
// The extents `with_other_losses` may keep their silent holders.
std::string find_shortfall(Cluster& cluster, const wire::Manifest& manifest, const Log& log,
                           const std::set<ExtentId>& with_other_losses = {});
// Those that were given a block with one of these checksums, and have too few of its fragments.
std::set<ExtentId> extents_that_have_lost(Cluster& cluster, const wire::Manifest& manifest,
                                          const AckTracker& acks, const std::set<uint64_t>& blocks);

// The same for those of the log's blocks that forkable sessions have written, whichever those are.
// They need a critical block's parity, and those sessions need all their votes.
// One whose end is lost needs only the parity. With disks, its end must be one that `may_be_lost`.
std::string find_shared_shortfall(Cluster& cluster, const Log& log, bool may_be_lost);
// Whether some node keeps a fragment of a slot that has moved away from it.
bool has_a_stale_slot(Cluster& cluster);
// Empty if every block of a forkable session that some node keeps has one of these checksums.
std::string find_shared_garbage(Cluster& cluster, const AckTracker& acks,
                                const std::set<uint64_t>& needed);
// Whether etcd has it, and it is not dropped.
bool is_listed(Cluster& cluster, const Snapshot& snapshot);

// Empty if every node has found out which of its fragments and headers are corrupt.
std::string find_unnoticed_damage(Cluster& cluster);

// Enters those of the log's missing headers that are in no arena either. The oracle must have
// accepted the log's gaps.
void note_lost_headers(Cluster& cluster, const Log& log, FaultLedger& ledger);

// Empty if no node keeps a fragment of the session that is not live.
std::string find_garbage(Cluster& cluster, const Log& log);

// Whether two slots of some extent have, or are getting, holders in one rack.
bool shares_a_rack(Cluster& cluster, const wire::Manifest& manifest);

}  // namespace shardkeep::sim

// Checks whether a session is stored as it should be, from the arenas and the true manifest.
#pragma once

#include <string>

#include "sim/campaign/fault_ledger.h"

namespace shardkeep::sim {

// Empty if repair has nothing left to do. `log` says which records are live.
std::string find_shortfall(Cluster& cluster, const wire::Manifest& manifest, const Log& log);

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

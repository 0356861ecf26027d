// A rollback of etcd, once a seed's faults are over. The backup is made under load, and clients go
// on for a while. None of this enters the fault ledger. So a session that the backup has, and that
// has not been deleted since, must be exactly as it was, with all that it has inherited. So must a
// snapshot that the backup lists, unless it has been dropped since.
#pragma once

#include "sim/campaign/convergence_check.h"

namespace shardkeep::sim {

void roll_etcd_back(OracleContext& ctx, const SeedConfig& config, Workload& workload,
                    ConvergenceCheck& convergence);

}  // namespace shardkeep::sim

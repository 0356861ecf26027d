// Finds lost and degraded blocks, in place of a real run's read-back. It counts each block's
// fragments in the memory of the nodes that the catalog names for it. Which blocks there are is
// taken from the session's last owner.
#pragma once

#include "core/session/records/log.h"
#include "lab/fleet/preload.h"

namespace shardkeep::fleet {

struct Finding {
  size_t lost_critical = 0;
  size_t lost_bulk = 0;
  size_t degraded = 0;
  std::set<uint32_t> lost_within_tolerance;
};

std::optional<wire::Manifest> stored_manifest(const Cluster& cluster, const std::string& name);

// For a session that nobody has opened since the preload.
Finding check_fragments(const Cluster& cluster, const PreloadedSession& session,
                        const wire::Manifest& manifest);
Finding check_fragments(const Cluster& cluster, const Log& log, wire::Manifest manifest);

// Whether more of the block's holders have ever failed than its class tolerates. That excuses more
// than the checker does, which counts from when the block was last whole.
bool is_beyond_tolerance(const Cluster& cluster, const Log& log, uint32_t index);

}  // namespace shardkeep::fleet

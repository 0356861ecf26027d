// Checks whether the members have all of the sessions that etcd lacks. Each is retraced as if a
// snapshot had been taken at its creation, and its blocks are counted. Nothing is changed.
#pragma once

#include <map>
#include <set>

#include "core/session/context/context.h"

namespace shardkeep::epoch {

// By name and id, each with its `highest_k` as in wire::Holdings.
using SparedSessions = std::map<std::string, std::map<SessionId, uint32_t>>;

// Ends with the names of those that could not be shown to be whole, for whatever reason.
[[nodiscard]] Pending check_later_sessions(Context& context, uint64_t epoch, Duration patience,
                                           SparedSessions sessions,
                                           std::function<void(std::set<std::string>)> done);

}  // namespace shardkeep::epoch

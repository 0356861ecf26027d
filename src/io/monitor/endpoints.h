// A node's HTTP endpoints. All are read-only.
//
//   /  /status.json            the status page, and the report that it draws
//   /metrics /healthz /readyz  for Prometheus and for supervisors
//   /ok-to-stop/NAME           whether it is safe to stop a node or a rack
//   /troubles.json             the sessions that repair cannot fix
//   /session.json?NAME         where one session lives
//
// The last two name sessions, so they are served only to an administrator. The others name
// sessions only to an administrator.
#pragma once

#include <functional>

#include "io/net/event_loop.h"

namespace shardkeep {

using AdminCheck = std::function<bool(std::string_view token)>;

// Serves until the result is destroyed. It asks `node` what any client could ask it.
Result<Pending> serve_endpoints(EventLoop& loop, const Address& address, Service& node,
                                AdminCheck is_admin);

}  // namespace shardkeep

// Looks up the addresses of hosts by their names.
#pragma once

#include <vector>

#include "base/runtime.h"
#include "io/net/address.h"
#include "io/net/tcp.h"

namespace shardkeep::net {

// Gives at least one endpoint, or an error with one of the codes of tcp.h. It takes as long as the
// system's resolver does, which is seconds for each name server that is dead. The resolver cannot
// be interrupted, so it runs on threads that nobody waits for, not even the loop's destructor.
// Callers that want one name at the same time share a lookup. No answer is kept, because a
// restarted node may have a new address.
[[nodiscard]] Pending look_up(boost::asio::io_context& io, const HostPort& address,
                              Callback<std::vector<Endpoint>> done);

}  // namespace shardkeep::net

// Notices when a member of etcd on this node's own host answers slowly. It may be short of cores,
// and the node must then not take them from it (priority.h).
#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "core/catalog/kv.h"
#include "io/net/event_loop.h"

namespace shardkeep {

// `on_slow` runs after each slow transaction, if the endpoint had an address of this host when it
// was first looked up. The endpoint must be valid.
std::unique_ptr<Kv> watched_if_local(EventLoop& loop, std::string_view endpoint,
                                     std::unique_ptr<Kv> member, std::function<void()> on_slow);

}  // namespace shardkeep

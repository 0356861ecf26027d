// The first step of a roll (R6): getting an extent that the closed mark may name. This is the only
// step that needs etcd, and nothing has been closed if it fails.
#pragma once

#include "core/session/context/context.h"

namespace shardkeep {

// Exactly one of the fields is set.
struct SuccessorSearch {
  std::optional<wire::Successor> successor;
  std::optional<wire::SessionView> moved_on;  // Somebody else has rolled the extent.
};

// Finds a successor that the manifest reserves and whose slots answer, and has a gateway reserve
// one if there is none. The view must have no unsealed roll. `on_asking` runs before it asks a
// gateway.
[[nodiscard]] Pending find_successor(Context& context, wire::SessionView view, BannedNodes banned,
                                     Callback<SuccessorSearch> done,
                                     std::function<void()> on_asking = nullptr);

}  // namespace shardkeep

// Tells the slots that a revival has left behind of it (R18). If a rollback undoes it, they
// then support no second one, which would lack the writes in between.
#pragma once

#include "core/flow/peers.h"
#include "shardkeep/result.h"

namespace shardkeep {

// For a manifest with `untold` extents. It succeeds once too few slots of each are left to testify,
// and otherwise ends with kLostForNow.
[[nodiscard]] Pending tell_witnesses(Peers& peers, wire::SessionView view, Callback<Ok> done);
// Asks a gateway to empty that list, once they have been told.
wire::Request drop_of_untold(const wire::Manifest& manifest);

}  // namespace shardkeep

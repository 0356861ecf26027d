// An owner confirms a read by sending its mark, which a read-only token may not do. It is as good
// that a majority have no later one (R24).
#pragma once

#include "core/session/write/writer.h"

namespace shardkeep {

[[nodiscard]] Pending confirm_by_looking(Context& context, const Log& log, Owner& owner,
                                         Callback<Ok> done);

}  // namespace shardkeep

// The timing of Paxos rounds. Their timeouts are chosen by the callers.
#pragma once

#include "base/runtime.h"

namespace shardkeep {

// A round that starts with only a majority asks the remaining slots after this long. A read waits
// longer for a silent holder, so confirming the mark never delays a read further.
inline constexpr Duration kAskTheRestAfter = 4ms;

}  // namespace shardkeep

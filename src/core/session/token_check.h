// Asks a node whether it accepts a token.
#pragma once

#include "core/session/context/context.h"
#include "core/session/context/doubt.h"

namespace shardkeep {

// A connection over which it is accepted uses it from then on. An error in place of the token
// is passed on.
[[nodiscard]] PendingCall check_token(Context& context, const Result<std::string>& token,
                                      Duration timeout, Callback<Ok> done);

}  // namespace shardkeep

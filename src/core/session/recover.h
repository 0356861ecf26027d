// Makes a session whose end is lost writable again (R8). It seals the open extent at the highest
// mark that any node remembers, and publishes a new one. That mark may lack acknowledged writes,
// so this never happens unless somebody asks for it.
#pragma once

#include <string>

#include "core/session/context/context.h"
#include "shardkeep/types.h"

namespace shardkeep {

[[nodiscard]] Pending recover_session(Context& context, const std::string& name, bool force,
                                      Duration timeout, Callback<Recovery> done);

}  // namespace shardkeep

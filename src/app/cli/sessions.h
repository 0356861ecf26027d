// What the commands about sessions share.
#pragma once

#include "shardkeep/session.h"

namespace shardkeep::cli {

// Says on the standard error if the session may lack writes.
Session noting_a_recovery(Session session);

// A block that is lost together with its header has no description.
std::vector<std::optional<BlockInfo>> describe_blocks(const Session& session);

}  // namespace shardkeep::cli

// `shardkeep recover`: makes a session writable again, and says what may be missing from it.
#pragma once

#include <string>

#include "shardkeep/client.h"

namespace shardkeep::cli {

void run_recover(const ClientOptions& cluster, const std::string& name,
                 const RecoverOptions& options);

}  // namespace shardkeep::cli

#pragma once

#include "io/net/credentials.h"
#include "shardkeep/client.h"

namespace shardkeep {

// From the options, or else from SHARDKEEP_TOKEN and SHARDKEEP_TLS.
Result<Credentials> find_credentials(const ClientOptions& options = {});

}  // namespace shardkeep

// How a client finds its access token and its certificate authority.
#pragma once

#include "io/net/credentials.h"
#include "shardkeep/client.h"

namespace shardkeep {

// Takes them from the options, or else from SHARDKEEP_TOKEN and SHARDKEEP_TLS.
Result<Credentials> find_credentials(const ClientOptions& options = {});

}  // namespace shardkeep

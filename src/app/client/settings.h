// How a client finds the settings that it is not given: its cluster, its token and its authority.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/ids.h"
#include "io/net/credentials.h"
#include "shardkeep/client.h"
#include "shardkeep/result.h"

namespace shardkeep {

// The addresses in `given`, else in SHARDKEEP_SEEDS, else those of a plain `shardkeep up`.
Result<std::vector<Address>> find_seeds(const std::string& given);

// Where a plain `shardkeep up` keeps its cluster.
std::filesystem::path default_cluster_dir();

// Takes them from the options, or else from SHARDKEEP_TOKEN and SHARDKEEP_TLS.
Result<Credentials> find_credentials(const ClientOptions& options = {});

// `given`, or if that is empty the environment variable.
std::string given_or_inherited(const std::string& given, const char* name);

// Empty if any name will do.
std::string cluster_name(const ClientOptions& options);

}  // namespace shardkeep

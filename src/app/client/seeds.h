// How a client finds its cluster.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/ids.h"
#include "shardkeep/result.h"

namespace shardkeep {

// The addresses in `given`, else in SHARDKEEP_SEEDS, else those of a plain `shardkeep up`.
Result<std::vector<Address>> find_seeds(const std::string& given);

// Where a plain `shardkeep up` keeps its cluster.
std::filesystem::path default_cluster_dir();

}  // namespace shardkeep

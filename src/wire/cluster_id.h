// A cluster's id as people, files of settings and etcd's keys have it, in hexadecimal.
#pragma once

#include <string>
#include <string_view>

#include "base/ids.h"
#include "shardkeep/result.h"

namespace shardkeep {

inline constexpr size_t kClusterIdDigits = 16;

std::string text_of(ClusterId cluster);
Result<ClusterId> parse_cluster_id(std::string_view text);

}  // namespace shardkeep

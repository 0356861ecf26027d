#include "wire/cluster_id.h"

#include <fmt/core.h>

#include <charconv>

namespace shardkeep {

std::string text_of(ClusterId cluster) { return fmt::format("{:016x}", raw(cluster)); }

Result<ClusterId> parse_cluster_id(std::string_view text) {
  uint64_t id = 0;
  const char* end = text.data() + text.size();
  const bool is_whole =
      text.size() == kClusterIdDigits && std::from_chars(text.data(), end, id, 16).ptr == end;
  if (is_whole && id != 0) return ClusterId{id};
  return Error{ErrorCode::kInvalid,
               fmt::format("\"{}\" is not a cluster's id, which has 16 hexadecimal digits and is "
                           "shown by `shardkeep found` and `shardkeep status`",
                           text)};
}

}  // namespace shardkeep

#include <array>

#include "shardkeep/result.h"

namespace shardkeep {

std::string_view name_of(ErrorCode code) {
  constexpr std::array kNames{"lost",   "fenced", "unavailable", "in_doubt", "not_found",
                              "exists", "full",   "invalid",     "denied"};
  const auto index = static_cast<size_t>(code);
  return index < kNames.size() ? kNames[index] : "unknown";
}

}  // namespace shardkeep

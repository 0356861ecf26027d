// Makes arbitrary bytes safe to print.
#pragma once

#include <algorithm>
#include <string>

namespace shardkeep {

// Replaces every byte that is not printable ASCII with '?'. A session's name may be any bytes, but
// JSON and terminals need text.
inline std::string printable(std::string name) {
  std::ranges::replace_if(
      name, [](unsigned char c) { return c < 0x20 || c >= 0x7f; }, '?');
  return name;
}

}  // namespace shardkeep

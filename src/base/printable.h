#pragma once

#include <algorithm>
#include <string>

namespace shardkeep {

// A session's name is any bytes, and JSON and terminals want text.
inline std::string printable(std::string name) {
  std::ranges::replace_if(
      name, [](unsigned char c) { return c < 0x20 || c >= 0x7f; }, '?');
  return name;
}

}  // namespace shardkeep

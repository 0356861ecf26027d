// Splits a request's target into the segments of its path and the parameters of its query.
// Each is decoded only after the split, so no name can pass for a separator.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace shardkeep::serve {

// Refuses anything but the digits of a number from `least` to `most`.
uint64_t number_in(std::string_view text, std::string_view what, uint64_t least, uint64_t most);

struct RequestTarget {
  explicit RequestTarget(std::string_view text);

  // These refuse a parameter that is given twice, or is malformed.
  std::optional<std::string> text(const std::string& key) const;
  std::optional<bool> flag(const std::string& key) const;
  std::optional<uint64_t> number(const std::string& key, uint64_t least, uint64_t most) const;
  std::optional<uint32_t> count(const std::string& key) const;  // Of blocks.

  std::vector<std::string> segments;
  std::map<std::string, std::vector<std::string>> parameters;
};

}  // namespace shardkeep::serve

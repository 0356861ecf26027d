#include "wire/traffic_class.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace shardkeep {
namespace {

constexpr std::array<std::string_view, kTrafficClasses> kClassNames = {
    "interactive", "write", "critical", "bulk", "background"};
constexpr unsigned kLargestDscp = 63;

bool apply(std::string_view setting, DscpMarks& marks) {
  const size_t equals = setting.find('=');
  const auto* name = std::ranges::find(kClassNames, setting.substr(0, equals));
  if (equals == std::string_view::npos || name == kClassNames.end()) return false;
  const char* end = setting.data() + setting.size();
  uint8_t& mark = marks[name - kClassNames.begin()];
  const auto parsed = std::from_chars(setting.data() + equals + 1, end, mark);
  return parsed.ec == std::errc() && parsed.ptr == end && mark <= kLargestDscp;
}

}  // namespace

Result<DscpMarks> parse_dscp(std::string_view text) {
  if (text == "off") return DscpMarks{};
  DscpMarks marks = kDefaultDscp;
  while (!text.empty()) {
    const std::string_view setting = text.substr(0, text.find(','));
    text.remove_prefix(std::min(text.size(), setting.size() + 1));
    if (apply(setting, marks)) continue;
    return Error{ErrorCode::kInvalid,
                 fmt::format("'{}' sets no DSCP mark: write off, or a list such as "
                             "critical=26,bulk=10. The marks are 0 to {}, and the classes are {}",
                             setting, kLargestDscp, fmt::join(kClassNames, ", "))};
  }
  return marks;
}

}  // namespace shardkeep

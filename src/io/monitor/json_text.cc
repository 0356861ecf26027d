#include "io/monitor/json_text.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <boost/locale/utf.hpp>

namespace shardkeep {

// Boost escapes only the control characters below the space.
std::string json_text(const boost::json::value& value) {
  namespace utf = boost::locale::utf;
  std::string text;
  const std::string raw = boost::json::serialize(value);
  for (auto next = raw.begin(); next != raw.end();) {
    const auto first = next;
    char32_t letter = utf::utf_traits<char>::decode(next, raw.end());
    if (letter == utf::illegal || letter == utf::incomplete) {
      next = first + 1;  // The decoder may have taken a quote too.
    } else if ((letter >= 0x7f && letter < 0xa0) || letter == 0x2028 || letter == 0x2029) {
      text += fmt::format("\\u{:04x}", static_cast<uint32_t>(letter));
    } else {
      utf::utf_traits<char>::encode(letter, std::back_inserter(text));
    }
  }
  return text;
}

}  // namespace shardkeep

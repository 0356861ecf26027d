#include "io/monitor/json_text.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <boost/locale/encoding_utf.hpp>

namespace shardkeep {

// Boost escapes only the control characters below the space.
std::string json_text(const boost::json::value& value) {
  std::string text;
  for (const char32_t letter :
       boost::locale::conv::utf_to_utf<char32_t>(boost::json::serialize(value))) {
    if ((letter >= 0x7f && letter < 0xa0) || letter == 0x2028 || letter == 0x2029) {
      text += fmt::format("\\u{:04x}", static_cast<uint32_t>(letter));
    } else {
      boost::locale::utf::utf_traits<char>::encode(letter, std::back_inserter(text));
    }
  }
  return text;
}

}  // namespace shardkeep

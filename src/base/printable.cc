#include "base/printable.h"

#include <boost/nowide/utf/utf.hpp>
#include <cstdint>

namespace shardkeep {

size_t control_bytes_at(std::string_view text) {
  const auto byte = [&](size_t i) { return i < text.size() ? static_cast<uint8_t>(text[i]) : 0; };
  if (byte(0) < 0x20 || byte(0) == 0x7f) return 1;
  if (byte(0) == 0xc2 && byte(1) >= 0x80 && byte(1) < 0xa0) return 2;
  return text.starts_with("\xe2\x80\xa8") || text.starts_with("\xe2\x80\xa9") ? 3 : 0;
}

std::string printable(std::string_view name) {
  namespace utf = boost::nowide::utf;
  std::string text;
  while (!name.empty()) {
    const char* end = name.data();
    const bool is_valid =
        utf::is_valid_codepoint(utf::utf_traits<char>::decode(end, name.data() + name.size()));
    const size_t bytes = is_valid ? end - name.data() : 1;
    text += is_valid && control_bytes_at(name) == 0 ? name.substr(0, bytes) : "?";
    name.remove_prefix(bytes);
  }
  return text;
}

}  // namespace shardkeep

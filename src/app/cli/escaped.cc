#include "app/cli/escaped.h"

#include <fmt/format.h>

namespace shardkeep::cli {
namespace {

// The length of the control character or line separator at the start of `text`, or 0.
size_t control_bytes_at(std::string_view text) {
  const auto byte = [&](size_t i) { return i < text.size() ? static_cast<uint8_t>(text[i]) : 0; };
  if (byte(0) < 0x20 || byte(0) == 0x7f) return 1;
  if (byte(0) == 0xc2 && byte(1) >= 0x80 && byte(1) < 0xa0) return 2;
  return text.starts_with("\xe2\x80\xa8") || text.starts_with("\xe2\x80\xa9") ? 3 : 0;
}

}  // namespace

std::string escaped(std::string_view name) {
  std::string text;
  while (!name.empty()) {
    const size_t control = control_bytes_at(name);
    if (control == 0) text += name.front();
    for (const char byte : name.substr(0, control)) {
      text += fmt::format("\\x{:02x}", static_cast<uint8_t>(byte));
    }
    name.remove_prefix(std::max<size_t>(control, 1));
  }
  return text;
}

}  // namespace shardkeep::cli

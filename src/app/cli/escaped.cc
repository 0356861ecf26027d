#include "app/cli/escaped.h"

#include <fmt/format.h>

#include "base/printable.h"

namespace shardkeep::cli {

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

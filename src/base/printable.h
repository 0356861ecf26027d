// Makes arbitrary bytes safe to print.
#pragma once

#include <string>
#include <string_view>

namespace shardkeep {

// The length of the control character or line separator at the start of `text`, or 0.
size_t control_bytes_at(std::string_view text);

// Replaces those, and every byte that is not UTF-8, with '?'. A session's name may be any bytes,
// but JSON and terminals need text.
std::string printable(std::string_view name);

}  // namespace shardkeep

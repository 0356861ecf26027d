#pragma once

#include <string_view>

namespace shardkeep {

[[noreturn]] void fail_check(std::string_view what, const char* file, int line);

// An invariant of our own code; it stays on in release builds. Never use it on input from outside.
inline void check(bool holds, std::string_view what, const char* file = __builtin_FILE(),
                  int line = __builtin_LINE()) {
  if (!holds) [[unlikely]] {
    fail_check(what, file, line);
  }
}

}  // namespace shardkeep

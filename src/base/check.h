// Assertions that stay on in release builds.
#pragma once

#include <string_view>

namespace shardkeep {

[[noreturn]] void fail_check(std::string_view what, const char* file, int line);

// Aborts the process unless an invariant of our own code holds. Never use it on input from outside,
// because a bad message must not crash a node.
inline void check(bool holds, std::string_view what, const char* file = __builtin_FILE(),
                  int line = __builtin_LINE()) {
  if (!holds) [[unlikely]] {
    fail_check(what, file, line);
  }
}

}  // namespace shardkeep

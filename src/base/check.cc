#include "base/check.h"

#include <fmt/core.h>

#include <cstdlib>

namespace shardkeep {

void fail_check(std::string_view what, const char* file, int line) {
  fmt::print(stderr, "{}:{}: this should always hold, and does not: {}\n", file, line, what);
  std::abort();
}

}  // namespace shardkeep

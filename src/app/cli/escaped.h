// Prints sessions' names.
#pragma once

#include <string>
#include <string_view>

namespace shardkeep::cli {

// Tenants choose names, and must not be able to add lines to an administrator's listing or to steer
// a terminal. Other names stay as they are, so that scripts can pass them on.
std::string escaped(std::string_view name);

}  // namespace shardkeep::cli

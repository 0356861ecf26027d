// A client takes the settings that it is not given from environment variables.
#pragma once

#include <cstdlib>
#include <string>

namespace shardkeep {

inline std::string given_or_inherited(const std::string& given, const char* variable) {
  const char* inherited = std::getenv(variable);
  return given.empty() && inherited != nullptr ? inherited : given;
}

}  // namespace shardkeep

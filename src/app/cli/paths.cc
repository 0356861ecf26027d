#include "app/cli/paths.h"

#include <fmt/core.h>

#include <cstdlib>

#include "app/daemon/fatal_error.h"

namespace shardkeep::cli {
namespace {

namespace fs = std::filesystem;

fs::path with_home(const std::string& given) {
  if (!given.starts_with('~')) return given;
  const char* home = std::getenv("HOME");
  if (*fs::path(given).begin() != "~" || home == nullptr || *home != '/') {
    throw FatalError(ErrorCode::kInvalid,
                     fmt::format("the home folder in {} is unknown: give an absolute path", given));
  }
  return home + given.substr(1);
}

}  // namespace

std::string resolve_path(const std::string& given, const fs::path& base) {
  if (given.empty() || given.starts_with('/')) return given;
  const fs::path meant = fs::absolute(base / with_home(given));
  std::error_code missing;
  if (fs::exists(given, missing) && !fs::equivalent(given, meant, missing)) {
    throw FatalError(
        ErrorCode::kInvalid,
        fmt::format("{} means {}, but {} exists: give the absolute path of the right one", given,
                    meant.string(), fs::absolute(given).string()));
  }
  return meant;
}

}  // namespace shardkeep::cli

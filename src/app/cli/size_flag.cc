#include "app/cli/size_flag.h"

#include <fmt/core.h>

#include <cmath>
#include <regex>

namespace shardkeep::cli {
namespace {

constexpr long double kMostBytes = 1e18;

// Returns what is wrong, as CLI11 expects.
std::string to_bytes(std::string& text) {
  // A comma is refused, because 1,500 could mean either of two sizes.
  static const std::regex kSize(
      R"(\s*(\d{1,20}(\.\d{0,20})?|\.\d{1,20})\s*(?:([kmgtpe])(i?))?b?\s*)", std::regex::icase);
  std::smatch parts;
  if (!std::regex_match(text, parts, kSize))
    return fmt::format("\"{}\" is not a size: write it like 512MiB, 1.5GiB or 2GB", text);
  long double bytes = std::stold(parts[1]);
  if (parts[3].matched) {
    const size_t power =
        1 + std::string_view("kmgtpe").find(static_cast<char>(std::tolower(*parts[3].first)));
    bytes *= std::pow(parts[4].length() > 0 ? 1024.0L : 1000.0L, power);
  }
  if (bytes > kMostBytes) return fmt::format("\"{}\" is too large", text);
  if (bytes != std::floor(bytes) && (!parts[3].matched || bytes < 1))
    return fmt::format("\"{}\" is no whole number of bytes: is its unit missing?", text);
  text = std::to_string(std::llround(bytes));
  return "";
}

}  // namespace

CLI::Validator as_bytes() { return {to_bytes, ""}; }

CLI::Validator between(double least, double most) {
  const CLI::Range range(least, most);
  const auto check = [range](std::string& text) {
    return std::isnan(std::strtod(text.c_str(), nullptr)) ? text + " is not a number" : range(text);
  };
  return {check, range.get_description()};
}

}  // namespace shardkeep::cli

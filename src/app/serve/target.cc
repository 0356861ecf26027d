#include "app/serve/target.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/split.hpp>
#include <charconv>

#include "app/serve/refusal.h"
#include "io/monitor/web_request.h"
#include "shardkeep/types.h"

namespace shardkeep::serve {
namespace {

std::vector<std::string> split(std::string_view text, char separator) {
  std::vector<std::string> parts;
  return boost::split(parts, text, [separator](char letter) { return letter == separator; });
}

}  // namespace

uint64_t number_in(std::string_view text, std::string_view what, uint64_t least, uint64_t most) {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size() || number < least || number > most) {
    throw invalid(fmt::format("{} must be a whole number from {} to {}", what, least, most));
  }
  return number;
}

RequestTarget::RequestTarget(std::string_view text) {
  const size_t mark = std::min(text.find('?'), text.size());
  for (const std::string& segment : split(text.substr(0, mark), '/')) {
    segments.push_back(percent_decoded(segment));
  }
  for (std::string& pair : split(text.substr(std::min(mark + 1, text.size())), '&')) {
    if (pair.empty()) continue;
    std::ranges::replace(pair, '+', ' ');
    const size_t sign = std::min(pair.find('='), pair.size());
    parameters[percent_decoded(pair.substr(0, sign))].push_back(
        percent_decoded(pair.substr(std::min(sign + 1, pair.size()))));
  }
}

std::optional<std::string> RequestTarget::text(const std::string& key) const {
  const auto found = parameters.find(key);
  if (found == parameters.end()) return std::nullopt;
  if (found->second.size() > 1) throw invalid(key + " is given twice");
  return found->second.front();
}

std::optional<bool> RequestTarget::flag(const std::string& key) const {
  const std::optional<std::string> given = text(key);
  if (!given) return std::nullopt;
  if (*given != "true" && *given != "false") throw invalid(key + " must be true or false");
  return *given == "true";
}

std::optional<uint64_t> RequestTarget::number(const std::string& key, uint64_t least,
                                              uint64_t most) const {
  const std::optional<std::string> given = text(key);
  return given ? std::optional(number_in(*given, key, least, most)) : std::nullopt;
}

std::optional<uint32_t> RequestTarget::count(const std::string& key) const {
  return number(key, 0, kMaxBlocks);
}

}  // namespace shardkeep::serve

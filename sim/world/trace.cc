#include "sim/world/trace.h"

#include <charconv>
#include <string>

namespace shardkeep::sim {
namespace {

constexpr std::string_view kDigits = "0123456789";

std::string shorten(std::string_view digits) {
  uint64_t number = 0;
  std::from_chars(digits.begin(), digits.end(), number);
  const uint64_t high = number >> 32;
  if (high == 0) return std::string(digits);
  // A number with a small high half is taken for a ballot, because random ids are rarely that
  // small.
  if (high < 100'000) return fmt::format("b{:x}", number);
  return fmt::format("#{:04x}", number >> 48);
}

}  // namespace

void Trace::write(std::string_view line) {
  std::string text =
      fmt::format("{:11.6f} ", std::chrono::duration<double>(scheduler_.now()).count());
  while (!line.empty()) {
    const size_t start = std::min(line.find_first_of(kDigits), line.size());
    const size_t end = std::min(line.find_first_not_of(kDigits, start), line.size());
    text += line.substr(0, start);
    text += shorten(line.substr(start, end - start));
    line.remove_prefix(end);
  }
  // Flushed, because the run may be about to abort.
  *out_ << text << std::endl;
}

}  // namespace shardkeep::sim

// Golden files: bytes that a release has stored, and that every later one must read. Each line has
// words that are separated by spaces, and bytes are written in hexadecimal. No such file is ever
// changed. A release adds its own, which the tests of ThisRelease leave in build/tests/golden.
#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/split.hpp>
#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

#include "base/check.h"

namespace shardkeep::golden {

using Line = std::vector<std::string>;

inline std::string hex(const std::string& bytes) { return boost::algorithm::hex_lower(bytes); }
inline std::string unhex(const std::string& digits) { return boost::algorithm::unhex(digits); }

inline std::vector<Line> read_lines(const std::string& name) {
  std::ifstream file(GOLDEN_FOLDER "/" + name);
  check(file.is_open(), "the golden file is there");
  std::vector<Line> lines;
  for (std::string text; std::getline(file, text);)
    boost::algorithm::split(lines.emplace_back(), text, [](char c) { return c == ' '; });
  return lines;
}

inline void write_lines(const std::string& name, const std::vector<Line>& lines) {
  std::filesystem::create_directories(GOLDEN_OUTPUT);
  std::ofstream file(GOLDEN_OUTPUT "/" + name);
  for (const Line& line : lines) file << fmt::format("{}\n", fmt::join(line, " "));
  check(file.flush().good(), "the golden file is written");
}

}  // namespace shardkeep::golden

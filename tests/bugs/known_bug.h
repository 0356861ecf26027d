// Marks a test as one that shows an open bug, and is expected to fail. README.md has the rules.
#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <exception>
#include <iostream>
#include <optional>
#include <regex>
#include <string>

// The first line of a test in the simulator. The test must fail, and each of its failures must
// match the pattern.
#define KNOWN_BUG(id, pattern) const ::shardkeep::KnownBug known_bug(id, pattern, true)

// The same on real processes, where the test may also pass by luck.
#define KNOWN_BUG_MAY_PASS(id, pattern) const ::shardkeep::KnownBug known_bug(id, pattern, false)

namespace shardkeep {

// Collects the failures of the test while it lives, and judges them at its end.
class KnownBug {
 public:
  KnownBug(std::string id, std::string pattern, bool must_fail)
      : id_(std::move(id)), pattern_(std::move(pattern)), must_fail_(must_fail) {
    collector_.emplace(Collector::INTERCEPT_ALL_THREADS, &results_);
  }

  ~KnownBug() {
    collector_.reset();
    bool has_failed = std::uncaught_exceptions() > 0;  // GoogleTest reports that as a failure.
    for (int i = 0; i < results_.size(); ++i) {
      const testing::TestPartResult& result = results_.GetTestPartResult(i);
      if (!result.failed()) continue;
      has_failed = true;
      judge(result);
    }
    if (must_fail_ && !has_failed) {
      ADD_FAILURE() << "This test is marked as showing the bug " << id_
                    << ", but it passes. If the "
                    << "bug is fixed, remove its markers and its line in README.md.";
    }
  }

 private:
  using Collector = testing::ScopedFakeTestPartResultReporter;

  void judge(const testing::TestPartResult& failure) const {
    const std::string line = std::regex_replace(failure.message(), std::regex("\\s+"), " ");
    if (std::regex_search(line, std::regex(pattern_))) {
      std::cout << "Expected failure, known bug " << id_ << ": " << line << std::endl;
      return;
    }
    ADD_FAILURE_AT(failure.file_name(), failure.line_number())
        << line << "\nThis is not the known bug " << id_ << ", whose failures match: " << pattern_;
  }

  const std::string id_;
  const std::string pattern_;
  const bool must_fail_;
  testing::TestPartResultArray results_;
  std::optional<Collector> collector_;
};

}  // namespace shardkeep

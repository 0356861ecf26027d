// A client's calls, in the lines of docs/testing/history.md that the lab's report reads. Blocks
// have no contents here, so the checker cannot judge it.
#pragma once

#include <filesystem>
#include <string>

#include "base/runtime.h"
#include "shardkeep/result.h"
#include "shardkeep/types.h"

namespace shardkeep::fleet {

// Keys are JSON members, each with a comma in front.
class History {
 public:
  static constexpr const char* kExpected = R"(,"expected":true)";

  History(std::string process, std::string_view host);

  uint64_t call(Time time, std::string_view kind, std::string_view session, std::string_view keys);
  void answer(Time time, uint64_t call, std::string_view keys);
  void lost_block(Time time, uint64_t stream, const Block& block);
  void counters(Time time, const std::map<std::string_view, uint64_t>& values);
  void write_into(const std::filesystem::path& folder) const;

  template <typename T>
  static std::string keys_of(const Result<T>& result) {
    if (result) return "";
    return R"(,"error":")" + std::string(name_of(result.error().code)) + '"';
  }

 private:
  std::string process_;
  std::string text_;
  uint64_t calls_ = 0;
};

inline int64_t to_ns(Time time) { return time.time_since_epoch() / 1ns; }

}  // namespace shardkeep::fleet

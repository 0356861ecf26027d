// Shows the size and the progress of a transfer.
#pragma once

#include <cstdint>
#include <string>

#include "base/format_bytes.h"
#include "base/runtime.h"

namespace shardkeep::cli {

// A bar on the standard error, if that is a terminal and the transfer takes a while.
class Progress {
 public:
  explicit Progress(uint64_t total_bytes);  // 0 if unknown.
  Progress(const Progress&) = delete;
  Progress& operator=(const Progress&) = delete;
  ~Progress();

  void add(uint64_t bytes);
  uint64_t done_bytes() const { return done_bytes_; }

 private:
  void draw(Time now);

  uint64_t total_bytes_;
  uint64_t done_bytes_ = 0;
  Time started_at_;
  Time next_draw_at_;
  bool drawn_ = false;
};

}  // namespace shardkeep::cli

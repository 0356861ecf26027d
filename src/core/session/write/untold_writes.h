// The blocks whose latest write took effect although its caller was not told so. The caller's
// buffer may lack those bytes, so the owner's list must not vouch for them to a `restore` (R19).
#pragma once

#include <deque>

#include "base/range_set.h"
#include "core/session/write/change.h"

namespace shardkeep {

class UntoldWrites {
 public:
  // A caller's write is in the log. `resizes` unless it has overwritten a block of the same size.
  void on_written(uint64_t call, uint32_t index, bool resizes, bool is_told);
  void on_truncated(uint64_t call, uint32_t blocks, bool is_told);
  // These calls were abandoned, or have failed as a whole, after some may have been acknowledged.
  void disown(CallRange calls);

  // A change of size also shifts all later blocks in the buffer.
  bool affect(uint32_t index) const {
    return blocks_.contains(index) ||
           (!resized_.empty() && resized_.ranges().front().start <= index);
  }

 private:
  // Consecutive calls that have written consecutive blocks.
  struct Run {
    CallRange calls;
    uint32_t first_index = 0;
    bool resizes = false;
    bool truncates = false;
    // The further blocks of the last call, if that is a commit, and those that it has resized.
    RangeSet others = {};
    RangeSet others_resized = {};

    uint32_t index_of(uint64_t call) const { return first_index + (call - calls.first); }
  };

  // The runs for which there is no room. Each of their calls counts as having written all of these.
  struct Earlier {
    uint64_t end_of_calls = 0;
    RangeSet::Range blocks;
    RangeSet::Range resized;

    void take(const Run& run);
  };

  void remember(const Run& run);

  RangeSet blocks_;
  RangeSet resized_;
  std::deque<Run> latest_told_;
  Earlier earlier_;
};

}  // namespace shardkeep

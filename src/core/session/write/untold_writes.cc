#include "core/session/write/untold_writes.h"

#include "core/session/tuning.h"

namespace shardkeep {

void UntoldWrites::on_written(uint64_t call, uint32_t index, bool resizes, bool is_told) {
  if (!is_told) {
    blocks_.add(index, index + 1);
    if (resizes) resized_.insert(index);
    return;
  }
  if (blocks_.contains(index)) {
    blocks_ = blocks_.without({index, index + 1});
    resizes |= resized_.erase(index) > 0;
  }
  if (!latest_told_.empty()) {
    Run& last = latest_told_.back();
    if (last.calls.end == call && last.index_of(call) == index && !last.resizes && !resizes) {
      ++last.calls.end;
      return;
    }
  }
  if (latest_told_.size() == kRunsOfWritesRemembered) latest_told_.pop_front();
  latest_told_.push_back({{call, call + 1}, index, resizes});
}

void UntoldWrites::on_truncated(uint32_t blocks) {
  blocks_ = blocks_.below(blocks);
  resized_.erase(resized_.lower_bound(blocks), resized_.end());
}

void UntoldWrites::disown(CallRange calls) {
  for (const Run& run : latest_told_) {
    const uint64_t first = std::max(calls.first, run.calls.first);
    const uint64_t end = std::min(calls.end, run.calls.end);
    if (first >= end) continue;
    blocks_.add(run.index_of(first), run.index_of(end));
    if (run.resizes) resized_.insert(run.first_index);
  }
}

}  // namespace shardkeep

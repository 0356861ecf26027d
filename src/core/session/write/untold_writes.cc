#include "core/session/write/untold_writes.h"

#include <algorithm>

#include "core/session/tuning.h"

namespace shardkeep {
namespace {

void widen(RangeSet::Range& span, const RangeSet& more) {
  if (more.empty()) return;
  const uint32_t start = more.ranges().front().start;
  span = {span.end == 0 ? start : std::min(span.start, start),
          std::max(span.end, more.ranges().back().end)};
}

}  // namespace

void UntoldWrites::on_written(uint64_t call, uint32_t index, bool resizes, bool is_told) {
  if (!is_told) {
    blocks_.add(index, index + 1);
    if (resizes) resized_.add(index, index + 1);
    return;
  }
  if (blocks_.contains(index)) {
    resizes |= resized_.contains(index);
    blocks_ = blocks_.without({index, index + 1});
    resized_ = resized_.without({index, index + 1});
  }
  if (!latest_told_.empty()) {
    Run& last = latest_told_.back();
    if (last.calls.contains(call)) {
      last.others.add(index, index + 1);
      if (resizes) last.others_resized.add(index, index + 1);
      return;
    }
    if (last.calls.end == call && last.index_of(call) == index && last.resizes == resizes &&
        !last.truncates && last.others.empty()) {
      ++last.calls.end;
      return;
    }
  }
  remember({{call, call + 1}, index, resizes});
}

void UntoldWrites::on_truncated(uint64_t call, uint32_t blocks, bool is_told) {
  blocks_ = blocks_.below(blocks);
  resized_ = resized_.below(blocks);
  if (!is_told) return resized_.add(blocks, blocks + 1);
  remember({.calls = {call, call + 1}, .first_index = blocks, .resizes = true, .truncates = true});
}

void UntoldWrites::remember(const Run& run) {
  if (latest_told_.size() == kRunsOfWritesRemembered) {
    earlier_.take(latest_told_.front());
    latest_told_.pop_front();
  }
  latest_told_.push_back(run);
}

void UntoldWrites::Earlier::take(const Run& run) {
  end_of_calls = std::max(end_of_calls, run.calls.end);
  const RangeSet own(run.first_index, run.index_of(run.calls.end));
  if (!run.truncates) widen(blocks, own);
  if (run.resizes) widen(resized, own);
  widen(blocks, run.others);
  widen(resized, run.others_resized);
}

void UntoldWrites::disown(CallRange calls) {
  if (calls.first < std::min(calls.end, earlier_.end_of_calls)) {
    blocks_.add(earlier_.blocks.start, earlier_.blocks.end);
    resized_.add(earlier_.resized.start, earlier_.resized.end);
  }
  for (const Run& run : latest_told_) {
    const uint64_t first = std::max(calls.first, run.calls.first);
    const uint64_t end = std::min(calls.end, run.calls.end);
    if (first >= end) continue;
    if (!run.truncates) blocks_.add(run.index_of(first), run.index_of(end));
    if (run.resizes) resized_.add(run.index_of(first), run.index_of(end));
    if (end < run.calls.end) continue;
    blocks_.add(run.others);
    resized_.add(run.others_resized);
  }
}

}  // namespace shardkeep

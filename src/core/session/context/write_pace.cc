#include "core/session/context/write_pace.h"

#include <algorithm>

#include "core/flow/tuning.h"
#include "core/session/tuning.h"

namespace shardkeep {

void WritePace::on_acknowledged(size_t bytes, Duration took, Time now) {
  if (took <= flow::kStarvingAfter) return late_.clear();
  if (!late_.empty() && now - late_.back().at > flow::kMostSilence) late_.clear();
  late_.push_back({now, bytes + (late_.empty() ? 0 : late_.back().bytes_so_far)});
  while (late_.size() > kWritesOfAPace && now - late_[1].at > kTimeOfAPace) late_.pop_front();
}

// The writes ahead may be larger or smaller than the latest, so they get the benefit of the doubt.
Duration WritePace::time_for(size_t writes, size_t bytes, Time now) const {
  if (late_.size() < kWritesOfAPace || now - late_.back().at > flow::kMostSilence) return {};
  const uint64_t ended_bytes = late_.back().bytes_so_far - late_.front().bytes_so_far + 1;
  const double times = std::min(static_cast<double>(writes) / static_cast<double>(late_.size()),
                                static_cast<double>(bytes) / static_cast<double>(ended_bytes));
  return duration_cast<Duration>((late_.back().at - late_.front().at) * times);
}

}  // namespace shardkeep

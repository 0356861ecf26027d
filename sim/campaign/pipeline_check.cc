#include "sim/campaign/pipeline_check.h"

#include <algorithm>

namespace shardkeep::sim {

void PipelineCheck::begin(CallNumber write, bool pipelined) {
  if (!pipelined) {
    first_of_pipeline_ = write;
    worst_of_pipeline_ = Outcome::kAcknowledged;
  }
  best_allowed_[write] = worst_of_pipeline_;
}

bool PipelineCheck::end(CallNumber write, Outcome outcome) {
  const Outcome allowed = best_allowed_.extract(write).mapped();
  if (outcome > allowed) return false;
  if (outcome == Outcome::kAcknowledged) {
    last_acknowledged_ = std::max(last_acknowledged_, write);
    return true;
  }
  if (write >= first_of_pipeline_) worst_of_pipeline_ = std::min(worst_of_pipeline_, outcome);
  for (auto later = best_allowed_.upper_bound(write); later != best_allowed_.end(); ++later) {
    later->second = std::min(later->second, outcome);
  }
  return last_acknowledged_ < write;
}

}  // namespace shardkeep::sim

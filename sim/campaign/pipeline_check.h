// Checks that one handle's writes leave no hole. It looks only at the order of calls and answers,
// and so holds for every kind of write and every cause of failure.
//
// A write is behind a failed one if it began after it and before its answer, or if it continues its
// pipeline. It must then fail too, and may be in doubt only if the other one is.
#pragma once

#include <map>

#include "sim/model/state.h"

namespace shardkeep::sim {

class PipelineCheck {
 public:
  enum class Outcome : uint8_t { kRefused, kInDoubt, kAcknowledged };  // From worst to best.

  void begin(CallNumber write, bool pipelined);
  // False if the answer shows a hole.
  [[nodiscard]] bool end(CallNumber write, Outcome outcome);

 private:
  std::map<CallNumber, Outcome> best_allowed_;  // For each write in progress.
  CallNumber first_of_pipeline_ = 0;
  Outcome worst_of_pipeline_ = Outcome::kAcknowledged;
  CallNumber last_acknowledged_ = 0;
};

}  // namespace shardkeep::sim

// What has become of a session since it was salvaged. A salvaged log never advances, so by itself
// it would take a version that a live owner has replaced and freed for a lost one (R11).
#pragma once

#include <memory>

#include "core/session/context/coalescer.h"
#include "core/session/log/catch_up.h"

namespace shardkeep {

class LaterLog {
 public:
  LaterLog(Context& context, const Log& salvaged);

  // Finds the end of the log by a round that begins after the call.
  [[nodiscard]] Pending refresh(Callback<Ok> done) { return rounds_.join(std::move(done)); }
  // Whether the block is known to have been written or truncated since the salvage.
  bool has_changed(uint32_t index) const;

 private:
  class Refresh;

  const Log& salvaged_;
  std::unique_ptr<Log> later_;  // Null until the session has moved on.
  Coalescer<Ok> rounds_;
};

}  // namespace shardkeep

// `await_changes` of a read-only handle (R24). Every answer rests on a refresh that began within
// the call, so neither changes nor their absence are reported on the word of a single slot.
#pragma once

#include <functional>
#include <optional>

#include "core/session/follow/baseline.h"
#include "core/session/follow/lookout.h"
#include "core/session/write/change.h"

namespace shardkeep {

class Follower {
 public:
  using Refresh = std::function<Pending(Callback<Ok>)>;

  // The log has just caught up.
  Follower(Context& context, const Log& log, Refresh refresh)
      : context_(context), log_(log), refresh_(std::move(refresh)), known_(log) {}

  // How long a call with that timeout may take in all.
  static Duration longest_call(Duration timeout);

  // One at a time. The Pending must not outlive this object.
  [[nodiscard]] Pending await(uint64_t call, Duration timeout,
                              Callback<std::optional<Changes>> done);
  bool is_awaited() const { return done_ != nullptr; }
  // If the last report was to one of these calls, nobody has taken it. The next one includes it.
  void take_back(CallRange calls);

 private:
  struct Report {
    uint64_t call = 0;
    Baseline known_before;
  };

  static Duration patience_for(Duration timeout);
  void wait();
  void look();
  void on_refreshed(const Status& refreshed);
  void end(Result<std::optional<Changes>> result);
  void stop();
  Time now() const { return context_.runtime.clock.now(); }

  Context& context_;
  const Log& log_;
  const Refresh refresh_;
  Baseline known_;
  std::optional<Report> last_report_;
  std::optional<Lookout> lookout_;  // From the first call on.

  // Of the call in progress.
  uint64_t call_ = 0;
  Callback<std::optional<Changes>> done_;
  Time due_;
  Duration patience_{};
  Pending timer_;
  Pending refreshing_;
};

}  // namespace shardkeep

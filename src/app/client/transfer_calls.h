// How an Exporter and an Importer take their calls: one at a time, on the client's thread.
#pragma once

#include "app/client/engine.h"

namespace shardkeep {

// Runs `start(callback)` there. `transfer` has `client()`, `cancel()` and the flag `is_busy`.
template <typename T, typename Transfer, typename Start>
Call start_alone(const std::shared_ptr<Transfer>& transfer, Callback<T> done, Start start) {
  done = or_nothing(std::move(done));
  if (transfer->client().is_inherited()) {
    done(inherited_error());
    return {};
  }
  const auto is_running = std::make_shared<bool>(false);
  transfer->client().post([=, done = std::move(done)] {
    if (transfer->is_busy)
      return done(Error{ErrorCode::kInvalid, "wait for one call before making the next"});
    transfer->is_busy = *is_running = true;
    start([=](Result<T> result) {
      transfer->is_busy = *is_running = false;
      done(std::move(result));
    });
  });
  return Call([weak = std::weak_ptr(transfer), is_running] {
    const auto alive = weak.lock();
    if (!alive) return;
    alive->client().post([alive, is_running] {
      if (*is_running) alive->cancel();
    });
  });
}

}  // namespace shardkeep

#include "core/repair/detect/retired_recovery.h"

#include "core/repair/tuning.h"
#include "core/session/sessions.h"

namespace shardkeep::repair {

Pending recover_retired(RepairContext& ctx, const std::string& session,
                        std::function<void()> done) {
  return recover_session(ctx.client, session, kRetiredRecoveryTimeout,
                         [&ctx, done = std::move(done)](const Result<Recovery>& recovery) {
                           if (recovery && recovery->was_lost)
                             ctx.runtime.counters.add("snapshots.retired_recovered");
                           done();
                         });
}

}  // namespace shardkeep::repair

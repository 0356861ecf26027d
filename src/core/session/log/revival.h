// Revives a session whose open extent has no majority left, but whose slots have their votes on
// disks (R18). It is a recovery that loses nothing, so anybody may run it, at any time and
// repeatedly.
#pragma once

#include "core/paxos/testimony.h"
#include "core/session/context/context.h"

namespace shardkeep {

// The view must have been read linearizably. It ends with a view in which to look for the log's end
// anew, which is a later one unless the disks were not ready. kLost says that the disks can never
// prove the end, kLostForNow that silent nodes are needed, and kNotFound that the session is
// deleted.
[[nodiscard]] Pending revive(Context& context, wire::SessionView view,
                             Callback<wire::SessionView> done);

// The roll by which a recovery or a revival carries out kCut or kFollow.
wire::Roll roll_of_recovery(const wire::Manifest& manifest, const Testimonies& all,
                            const Ruling& ruling, Random& random);
// Has one compare-and-swap seal the open extent at that roll, and open a new one. That is never
// reserved, so nobody can have entered it, and no number of recoveries can use up the reservations.
wire::Request prepare_for_recovery(const wire::Manifest& manifest, const wire::Roll& roll);

}  // namespace shardkeep

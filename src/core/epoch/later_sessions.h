// Lists the sessions that the members spare because etcd lacks them (holder/sparing.h). The sparing
// is then ended if there is known to be none, or if the operator gives them up.
#pragma once

#include <set>

#include "core/session/context/context.h"

namespace shardkeep::epoch {

struct LaterSessions {
  std::set<std::string> names;           // As their users know them.
  std::optional<Error> error;            // Some member may have more, and may go on sparing.
  std::set<std::string> may_lack_parts;  // Those of them that were not shown to be whole.
  bool has_ended_sparing = false;
};

// Gives nothing if the manifest under that name has not been read, so that it may be another's.
using IsInEtcd = std::function<std::optional<bool>(const wire::StoredHolding&)>;

[[nodiscard]] Pending find_later_sessions(Context& context, uint64_t epoch, Duration patience,
                                          bool gives_them_up, IsInEtcd is_in_etcd,
                                          std::function<void(LaterSessions)> done);

}  // namespace shardkeep::epoch

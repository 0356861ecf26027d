// Collects the testimony of a session's open extent and of its reserved successors (R8).
#pragma once

#include "core/paxos/testimony.h"
#include "shardkeep/result.h"

namespace shardkeep {

enum class Asking : uint8_t {
  kHarmlessly,
  kToEndVotes,  // Each slot that answers never votes again, so its mark is its last.
};

// Ends once `is_enough`, or every slot has answered, or the others have been waited for. The view
// must have been read linearizably, to show which nodes have departed.
[[nodiscard]] Pending hear_slots(Peers& peers, const wire::SessionView& view, Asking asking,
                                 std::function<bool(const Testimonies&)> is_enough,
                                 std::function<void(const Testimonies&)> done);

// Whether the later view shows a node as departed that the earlier one does not.
bool shows_more_departures(const wire::SessionView& later, const wire::SessionView& earlier);

// The error for Ruling::Kind::kAwait, which names the nodes to start or to forget.
Error awaited_error(const wire::SessionView& view, const Testimony& testimony);

}  // namespace shardkeep

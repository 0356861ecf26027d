// Makes an extent name the nodes on which its slots were found after a rollback of etcd (R8).
#pragma once

#include <set>

#include "core/epoch/findings.h"

namespace shardkeep::epoch {

// Each slot names a node that was never a member, and so counts as gone. Nothing if the code is
// malformed.
std::optional<wire::Extent> extent_without_holders(ExtentId id, const wire::Code& code);

// Whether each slot that was found can be its extent's only holder, as an open extent needs.
bool is_as_placed(const wire::Extent& extent, const std::vector<FoundSlot>& found);

// Unless that holds, the extent must be sealed. `members` are all that have listed their slots.
void enter_holders(wire::Extent& extent, std::vector<FoundSlot> found,
                   const std::set<NodeId>& members);

// How many slots were not found, apart from vacant ones and guests.
size_t slots_lacking(const wire::Extent& extent, const std::vector<FoundSlot>& found);

}  // namespace shardkeep::epoch

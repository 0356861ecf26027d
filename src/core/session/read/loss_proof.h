// The proof that a record is lost for good (R11): every node that has ever held a slot of its
// extent has answered, none of them is rebuilding it, and fewer than k slots have a fragment.
//
// One silent node spoils the proof, whatever its slot. It may have read the whole block for repair,
// and would then hand out several fragments when it wakes.
#pragma once

#include <vector>

#include "core/stripe/sources.h"

namespace shardkeep {

struct FragmentReport {
  enum Says : uint8_t { kNothing, kBusy, kHas, kLacks };
  int slot = 0;
  Says says = kNothing;
};

enum class Finding : uint8_t { kReadable, kUnproven, kLost };

Finding weigh(const std::vector<FragmentReport>& reports, size_t k);

// Asks the witnesses about the record, until each has answered or is no longer worth waiting for to
// a caller that has needed it since `since`. kLost holds only if a later read of the manifest has
// the same witnesses. Those in `lacking` are awaited only for a proof, and not for the block. The
// view must outlive the operation.
[[nodiscard]] Pending prove_loss(Peers& peers, const wire::SessionView& view,
                                 const wire::Extent& extent, const wire::RecordHeader& header,
                                 const std::vector<Source>& witnesses,
                                 const LackingHolders& lacking, Time since,
                                 std::function<void(Finding)> done);

}  // namespace shardkeep

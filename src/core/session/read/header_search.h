// Reads an empty block, which is only a header. A handle may have seen that long before all nodes
// lost it, and others were told so. So it counts only while some holder still lists it (R11).
#pragma once

#include "core/session/records/table.h"
#include "core/stripe/sources.h"

namespace shardkeep {

struct HeaderSearch {
  Version version;
  std::vector<Source> holders;
  SlotMask likely;
  wire::Priority priority = wire::PACED;
  std::shared_ptr<const wire::Pass> pass;  // As in GatherRoute.
  std::function<bool(NodeId)> is_awaited;  // Whether a silent holder is worth waiting for.
  std::function<void()> on_short;          // Runs now and then while nobody has the header.
};

// Asks one holder, and then all. Ends with kLostForNow once each lacks it or has been given up.
[[nodiscard]] Pending search_for_header(Peers& peers, HeaderSearch search, Callback<Ok> done);

}  // namespace shardkeep

// What a steward has learned of a session's log, and how it learns more. The headers themselves are
// kept only for the few extents that are being scanned.
#pragma once

#include "core/repair/scan/block_table.h"
#include "core/repair/scan/inventory.h"
#include "core/session/log/log_end.h"

namespace shardkeep::repair {

struct LogSummary {
  BlockTable blocks;
  // The newest end of the log that `blocks` reflects: the manifest's revision, its open extent, and
  // the number of records in that.
  int64_t revision = 0;
  ExtentId open{};
  uint64_t position = 0;
  uint32_t length = 0;

  void set_end(const wire::SessionView& view, const wire::Mark& mark);
  // Whether the mark cuts off more blocks than one event may handle. The caller then builds a new
  // summary.
  bool is_cut_deeply_by(const wire::Mark& mark) const;
};

// An extent's final mark, or `open` if it has none yet.
const wire::Mark& mark_of(const wire::Extent& extent, const wire::Mark& open);

// Learns the extents of an inventory, which are older than all that the summary knows.
[[nodiscard]] Pending learn_older(RepairContext& ctx, LogSummary& summary,
                                  const Inventory& inventory, const wire::Mark& open,
                                  std::function<void()> done);

// Learns an extent's records from number `from` on, which are newer than all that the summary
// knows. It ends with false if one is missing, and the summary must then be discarded.
[[nodiscard]] Pending learn_newer(RepairContext& ctx, LogSummary& summary,
                                  const ExtentInventory& contents, const wire::Mark& mark,
                                  uint32_t from, std::function<void(bool)> done);

// Finds the end of the log again, starting from `view`, and learns what has been written since the
// summary's end. It ends with the view that it has reached. After an error the summary must be
// discarded.
[[nodiscard]] Pending learn_up_to_now(RepairContext& ctx, LogSummary& summary,
                                      wire::SessionView view, std::set<NodeId>& silent,
                                      Callback<wire::SessionView> done);

// The error with which a scan ends if it has to start again.
Error outdated();

}  // namespace shardkeep::repair

// Brings a Log up to date: the mark, then the headers of everything in it.
#pragma once

#include "core/session/header_lister.h"

namespace shardkeep {

// Surveys until the log has no gap after `tolerated`, and says whether it got there. It gives up
// only when the slots have had their time (R11), or at once if the manifest has changed, in which
// case it hands over the new view.
struct GapsFilled {
  bool complete = false;
  std::optional<wire::SessionView> newer_view;
};
[[nodiscard]] Pending fill_gaps(Context& context, Log& log, HeaderLister& lister,
                                std::optional<LogPlace> tolerated, Callback<GapsFilled> done);

// Finds the end of the log, starting from `view`, and fills the gaps that are new. It succeeds even
// if some remain: the blocks that they concern then read lost.
[[nodiscard]] Pending catch_up(Context& context, Log& log, HeaderLister& lister,
                               wire::SessionView view, Intent intent, Callback<Ok> done);

}  // namespace shardkeep

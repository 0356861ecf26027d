// Brings a Log up to date, by finding the mark and then the headers of the records in it.
#pragma once

#include "core/session/log/header_lister.h"
#include "core/session/log/log_end.h"

namespace shardkeep {

// Lists headers until the log has no gap after `tolerated`, or none in the extents of `scope`, and
// reports whether it got there. It gives up when all holders have answered or have been silent for
// long enough (R11), or at once if a newer manifest may explain a gap, and then returns that view.
// A listing that stalls takes on all extents, so that the waits for silent slots do not follow one
// another.
struct GapsFilled {
  bool complete = false;
  std::optional<wire::SessionView> newer_view;
};
[[nodiscard]] Pending fill_gaps(Context& context, Log& log, HeaderLister& lister,
                                ListingScope scope, std::optional<LogPlace> tolerated,
                                Callback<GapsFilled> done);

// The headers that a handle waits for before it can be used.
enum class Headers : uint8_t {
  kAll,
  kAllAnew,    // As a new process would find them, and so not from a base that this one has listed.
  kFirstStep,  // See listing_steps.h.
};

// Finds the end of the log, starting from `view`, and fills the gaps that are new. It succeeds even
// if some remain. The blocks that those could have replaced then read as lost. The log shows
// its caller nothing new until a catching up has succeeded.
[[nodiscard]] Pending catch_up(Context& context, Log& log, HeaderLister& lister,
                               const wire::SessionView& view, log_end::Action action,
                               Headers headers, Callback<Ok> done);

}  // namespace shardkeep

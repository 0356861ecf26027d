// Finds where a session's log ends: R5, R8, and the read-only half of R10. It follows the manifest
// to the extent that is really open, and finishes a roll that somebody left half done.
#pragma once

#include "session/context.h"

namespace shardkeep {

struct LogEnd {
  wire::SessionView view;
  wire::Mark mark;  // Of the view's open extent. A majority have accepted it.
};

struct Intent {
  enum class Kind : uint8_t {
    // Disturbs nobody if it can help it. The mark may be a closed one that nothing follows yet.
    kObserve,
    // As kObserve, but without a majority it settles for the highest mark that any node remembers.
    kSalvage,
    // Takes a new ballot and leaves the owner, so that whatever is outside the mark stays outside.
    kSettle,
    // As kSettle, but ends with kFenced unless `handle` is the owner (R7).
    kRetake,
    // Makes `handle` the owner.
    kClaim,
    // Closes the view's open extent. If the catalog shows that it is sealed already, the result has
    // the newer view and a mark that is not closed, and nothing has been done to the new extent.
    kClose,
  };

  Kind kind = Kind::kObserve;
  HandleId handle{};
  Ballot own{};  // With kRetake: the one under which `handle` has been writing.
};

// Keeps trying until it is cancelled, or ends with kNotFound if the session was deleted, kLost if
// the open extent can never have a majority again or (but for kRetake) has had none for a few
// seconds while the catalog answers, or if a restored catalog may have forgotten what follows it;
// kFenced, or kFull if a roll cannot be finished.
[[nodiscard]] Pending find_log_end(Context& context, wire::SessionView view, Intent intent,
                                   Callback<LogEnd> done);

// Whether a mark that a slot reports proves that the holder of `ballot` has been replaced. Its own
// mark was chosen, so any higher one that names another handle comes from a later resume.
bool deposes(const wire::Mark& seen, HandleId handle, Ballot ballot);

Error fenced_error();

}  // namespace shardkeep

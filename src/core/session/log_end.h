// Finds where a session's log ends: R5, R8, and the read-only half of R10. It follows closed marks
// and the manifest to the extent that is really open, and finishes a deletion that a mark has
// decided.
#pragma once

#include "core/session/context.h"

namespace shardkeep {

struct LogEnd {
  wire::SessionView view;
  wire::Mark mark;  // Of the view's open extent. A majority have accepted it.
};

struct Intent {
  enum class Kind : uint8_t {
    // Reads the mark, and takes a ballot only if it must, so that the owner is not disturbed.
    kObserve,
    // As kObserve, and counts as a use of the session (R12).
    kTouch,
    // As kObserve, but without a majority it settles for the highest mark that any node remembers.
    kSalvage,
    // Takes a new ballot without changing the owner, so that no record outside the mark can enter
    // it.
    kSettle,
    // As kSettle, but ends with kFenced unless `handle` is the owner (R7).
    kRetake,
    // Makes `handle` the owner.
    kClaim,
    // Closes the view's open extent, and ends as soon as it knows a later one. The result's mark is
    // then the one with which that extent started.
    kRoll,
    // Closes the open extent for good and removes the session from etcd. Success is kNotFound.
    kDelete,
    // Closes the view's open extent without a successor, and ends with kLost. It ends as kRoll does
    // if etcd has moved on from that extent, or has passed it over.
    kAbandon,
  };

  Kind kind = Kind::kObserve;
  HandleId handle{};
  Ballot own{};               // With kRetake: the one under which `handle` has been writing.
  wire::Successor successor;  // With kRoll.
  // With kDelete: the session is spared if it has been written or resumed since this mark of the
  // view's open extent, or touched within `untouched_for`.
  std::optional<wire::Mark> only_if_still;
  Duration untouched_for{};
};

// Keeps trying until it is cancelled, or ends with an error. kNotFound means that the session was
// deleted, and kFenced that it has another owner. kLost means that the open extent can never have a
// majority again, or has had none for a few seconds while the catalog answers (except for kRetake),
// or that a restored catalog may have forgotten its successor. A deletion whose mark has been sent
// ends with kInDoubt in place of kLost.
[[nodiscard]] Pending find_log_end(Context& context, wire::SessionView view, Intent intent,
                                   Callback<LogEnd> done);

// Whether a mark that a slot reports proves that the holder of `ballot` has been replaced. Its own
// mark was chosen, so any higher one that names another handle comes from a later resume.
bool deposes(const wire::Mark& seen, HandleId handle, Ballot ballot);

Error fenced_error();
Error recovered_error();

}  // namespace shardkeep

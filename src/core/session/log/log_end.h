// Finds where a session's log ends: R5, R8, and the read-only half of R10. It follows closed marks
// and the manifest to the extent that is really open, finishes a deletion that a mark has
// decided, and revives a session whose majority is left only on disks (R18).
#pragma once

#include <variant>

#include "core/session/context/context.h"
#include "core/session/records/log.h"

namespace shardkeep {

// The operations on a log's end.
namespace log_end {

// Reads the mark, and takes a ballot only if it must, so that the owner is not disturbed.
struct Observe {
  // A recovery works on the extent that etcd has as the open one, so it seals the rolls that it
  // finds. It fences the reserved successors itself, and need not wait for a late seal.
  bool for_recovery = false;
};
// As Observe, and counts as a use of the session (R12).
struct Touch {};
// As Observe, but without a majority it settles for the highest mark that any node remembers.
struct Salvage {};
// Takes a new ballot without changing the owner, so that no record outside the mark can enter it.
struct Settle {};
// As Settle, but ends with kFenced unless `handle` is still the owner (R7).
struct Retake {
  HandleId handle{};
  Ballot ballot{};                      // The one under which it has been writing.
  std::optional<uint64_t> ttl_ms = {};  // A time to live, which goes into the mark (R12).
};
// Makes `handle` the owner.
struct Claim {
  HandleId handle{};
};
// Closes the view's open extent, and ends as soon as it knows a later one. The result's mark is
// then the one with which that extent started.
struct Roll {
  wire::Successor successor;
  bool leaves_seal = false;  // It may end with the closed mark instead, for the caller to seal.
};
// Closes the open extent for good and removes the session from etcd. Success is kNotFound. It ends
// with kLost if a slot has a ballot that cannot be outbid.
struct Delete {};
// As Delete, but it spares a session that has been written or resumed since `mark`, which is of the
// view's open extent, or touched within `untouched_for`.
struct DeleteIfUnused {
  wire::Mark mark;
  Duration untouched_for{};
  bool is_expiry = false;
};

using Action =
    std::variant<Observe, Touch, Salvage, Settle, Retake, Claim, Roll, Delete, DeleteIfUnused>;

}  // namespace log_end

// Keeps trying until it is cancelled, or ends with an error. kNotFound means that the session was
// deleted, and kFenced that it has another owner. kLost means that the open extent can never have a
// majority again, or that a rollback of etcd may have undone its successor. kLostForNow means
// that it has had none for a few seconds while the catalog answers. A deletion whose mark has been
// sent ends with kInDoubt in place of either.
[[nodiscard]] Pending find_log_end(Context& context, wire::SessionView view, log_end::Action action,
                                   Callback<LogEnd> done);

// Whether a mark that a slot reports proves that the holder of `ballot` has been replaced. Its own
// mark was chosen, so any higher one that names another handle comes from a later resume.
bool deposes(const wire::Mark& seen, HandleId handle, Ballot ballot);

Error fenced_error();
// What an owner is told once its session is not found.
Error fenced_by(const Error& not_found);
Error recovered_error();

}  // namespace shardkeep

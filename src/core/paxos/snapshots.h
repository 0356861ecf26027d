// What snapshots do to a manifest: the rules F1 to F4, F6 and F7 of
// docs/internals/forks.md, which spec/forks/ checks.
//
// These are pure functions. Each request may come late or twice, so it states the count of
// recoveries that its sender has seen, and may find its own change made already.
#pragma once

#include "wire/fork.h"

namespace shardkeep {

wire::Moment moment_of(uint64_t position, const wire::Mark& chosen);
bool precedes(const wire::Moment& a, const wire::Moment& b);

// Null if it is not listed. A dropped one is listed until it is removed.
const wire::Snapshot* find_snapshot(const wire::Manifest& manifest, uint64_t id);

enum class Listed : uint8_t {
  kNow,
  kAlready,
  kOutdated,  // The sender must catch up, and draw a new id.
  kTooMany,
  kTooLarge,
  kNotForkable,
};

// What the sender of a request has seen of the manifest.
struct Seen {
  uint32_t recoveries = 0;
  uint64_t snapshots_taken = 0;
};

// With `keep_last` above 0, it also drops all but so many. Only with kNow may the manifest be
// stored.
Listed list_snapshot(wire::Manifest& manifest, const wire::Snapshot& asked, Seen seen,
                     uint32_t keep_last = 0);

// These return whether the manifest has changed.

bool drop_snapshot(wire::Manifest& manifest, uint64_t id);
// The sender has read, through etcd's log, that it is dropped and that no child refers to it.
bool remove_snapshot(wire::Manifest& manifest, uint64_t id, uint32_t recoveries);
bool raise_horizon(wire::Manifest& manifest, const wire::Moment& to, uint32_t recoveries);
// The session's mark has been given to nobody.
bool retire(wire::Manifest& manifest, uint32_t recoveries);

bool may_fork(const wire::Manifest& manifest, uint64_t snapshot);
// The same swap must raise the horizon to the mark by which the owner needs it no more.
bool may_drop_extent(const wire::Manifest& manifest, uint64_t extent);
bool may_remove_manifest(const wire::Manifest& manifest);
// Whether it has a dropped snapshot, or is retired, and does not spare.
bool has_something_to_remove(const wire::Manifest& manifest);

// The mark of the latest snapshot that has records in the open extent. Null if there is none.
const wire::Mark* shared_in_open_extent(const wire::Manifest& manifest);
// A recovery must keep at least this mark of the open extent. Null if there is none.
const wire::Mark* least_cut(const wire::Manifest& manifest);
// Makes a recovery's roll keep that mark, and a retirement. Returns whether it had to be changed.
bool keep_what_was_chosen(const wire::Manifest& manifest, wire::Roll& recovery);

// Completes a new fork's manifest, whose last base names one of the parent's snapshots.
void inherit(wire::Manifest& fork, const wire::Manifest& parent);
// As in wire::SessionView's `ancestors`.
wire::Manifest as_an_ancestor(const wire::Manifest& manifest, const wire::Snapshot& snapshot);

}  // namespace shardkeep

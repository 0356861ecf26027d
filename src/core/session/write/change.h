// A write as its caller asked for it, before it has a place in the log.
#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"
#include "core/session/records/table.h"
#include "shardkeep/result.h"

namespace shardkeep {

// Consecutive calls of one handle, by their numbers.
struct CallRange {
  bool contains(uint64_t call) const { return first <= call && call < end; }

  uint64_t first = 0;
  uint64_t end = 0;
};

// A change becomes a record when it reaches the front of the writer's queue (plan.h).
struct Change {
  enum class Kind : uint8_t {
    kAppend,
    kOverwrite,
    kTruncate,  // To `index` blocks.
    kDemote,
    kNothing,  // An empty batch. It succeeds once the writes ahead of it have.
    // The rest are the owner's own housekeeping, and do nothing unless the block is still the
    // version at `place`.
    kMove,  // Writes the block again as it is.
    kRepeatDemotion,
  };

  Kind kind = Kind::kAppend;
  uint32_t index = 0;
  ByteView data;
  std::optional<bool> critical;
  std::string name;
  // The change continues the one before it, so its timeout starts only when it is next in line.
  bool chained = false;
  bool continues_a_batch =
      false;  // Whose first change has been taken, however busy the process is.
  // Handle::failures_reported() as the caller knew it, if the change comes from another thread. The
  // change fails if there has been a failure since, because it would otherwise take the place of
  // the write that failed.
  std::optional<uint64_t> failures_known;
  // Set if the call is already known to be invalid. It still goes to the writer, so that the rest
  // of its pipeline fails too.
  std::optional<Error> refusal;
  LogPlace place;
  std::shared_ptr<void> keep_alive;
  std::shared_ptr<void> announcement;  // Of a move: see Owner::announce_compaction().
  uint64_t call = 0;  // Its number among the handle's calls, or 0 for housekeeping.

  bool supersedes() const { return kind == Kind::kOverwrite || kind == Kind::kTruncate; }
};

}  // namespace shardkeep

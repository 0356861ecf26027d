// What a steward remembers of a session from one pass to the next. Nothing here is needed for
// safety: a new steward starts with an empty one, and finds everything out from the holders.
#pragma once

#include <optional>
#include <string>

#include "core/repair/log_summary.h"
#include "core/repair/repair_plan.h"

namespace shardkeep::repair {

// Where an incremental pass continues.
struct ScanCursor {
  LogSummary summary;
  InventoryScope scope;
  uint32_t listed_up_to = 0;  // In the open extent. The summary may know later records.
};

// What a scan has found out about the end of the log.
enum class LogEndState : uint8_t {
  kKnown,
  kUnreachable,  // For now. The scan covers only the sealed extents, as of the last seal.
  kLost,         // Permanently. The scan is as with kUnreachable.
};

struct SessionRepairState {
  SessionId session{};

  // How often its holders have changed. The other two are that count at the start of the last full
  // scan, and of the last one that found nothing to do or to wait for.
  uint64_t changes = 1;
  uint64_t changes_scanned = 0;
  uint64_t changes_repaired = 0;

  // A full pass lists everything. An incremental one lists only the cursor's scope, which lets it
  // keep up with a writer.
  Time full_pass_at = Time::max();
  Time incremental_pass_at = Time::max();
  Time quiet_at = Time::max();  // A last full pass, once the writes have stopped.
  Time routine_at = Time::max();
  // After a failure, work starts at this staggered time, to spread the load on etcd
  // (core/catalog/fleet_pace.h). It is kept until nothing is left to do.
  std::optional<Time> staggered_start;
  // When its finished moves may be ended. It is fixed once one is finished, so that further
  // failures cannot put it off for ever.
  std::optional<Time> retire_at;
  int passes_without_progress = 0;

  // Kept only while the session is being written.
  std::optional<ScanCursor> cursor;

  // The latest chosen mark, and when it was first seen to have this ballot and this length.
  ExtentId open{};
  wire::Mark mark;
  Time used_at{};
  std::optional<Time> orphans_since;
  std::optional<Time> reserved_since;  // The manifest has had a successor since then.
  Time contested_at = Time::min();     // When this node's slot was last asked for a promise.
  bool yielded = false;

  LogEndState end = LogEndState::kKnown;
  BlockCounts blocks;
  uint32_t untraced_blocks = 0;  // These count as lost too, because their records are unknown.
  // For reports. A scan that cannot find the end of the log counts nothing, and does not lower it.
  std::optional<uint32_t> lost_blocks;
  uint64_t bytes_left = 0;
  bool busy = true;
  bool waiting = false;
  std::string blocked_reason;

  Time next_full_pass_at() const { return std::min({full_pass_at, quiet_at, routine_at}); }
  Time next_pass_at() const { return std::min(next_full_pass_at(), incremental_pass_at); }
  void schedule_full_pass(Time time) { full_pass_at = std::min(full_pass_at, time); }
  bool knows(ExtentId extent, const wire::Mark& other) const;
};

}  // namespace shardkeep::repair

// What a steward remembers of a session from one pass to the next. Nothing here is needed for
// safety: a new steward starts with an empty one, and finds everything out from the holders.
#pragma once

#include <optional>
#include <string>

#include "core/repair/plan/repair_plan.h"
#include "core/repair/scan/log_summary.h"
#include "core/repair/steward/pass_schedule.h"
#include "core/repair/steward/window_watch.h"

namespace shardkeep::repair {

// Where an incremental pass continues.
struct ScanCursor {
  LogSummary summary;
  InventoryScope scope;
  uint32_t listed_up_to = 0;  // In the open extent. The summary may know later records.
  uint32_t blocks = 0;        // The session's length at that point.
};

// What a scan has found out about the end of the log.
enum class LogEndState : uint8_t {
  kKnown,
  kUnreachable,  // For now. The scan covers only the sealed extents, as of the last seal.
  kLost,         // Permanently. The scan is as with kUnreachable.
};

struct SessionRepairState {
  SessionId session{};

  // How often its holders have changed, or have dropped something as corrupt. The other two are
  // that count at the start of the last full scan, and of the last one that found nothing to do or
  // to wait for. A recovery counts as a change too.
  uint64_t changes = 1;
  uint64_t changes_scanned = 0;
  uint64_t changes_repaired = 0;

  // How often the steward has heard anything that concerns the open extent, and that count at the
  // start of the last scan that found it empty and sound. A repair does not look at it again while
  // the two are equal.
  uint64_t news = 1;
  uint64_t news_when_empty = 0;

  PassSchedule schedule;
  // When a roll that has given way to working sessions is due. It is kept until the session is
  // well.
  std::optional<Time> gentle_roll_at;
  int rolls_in_a_row = 0;  // How many of the latest full passes have tried to roll.
  // The tries to spread it over the zones since that was last found needless, and when the next is.
  int spreadings = 0;
  Time spread_again_at{};

  WindowWatch window;

  // Kept only while the session is being written.
  std::unique_ptr<ScanCursor> cursor;

  // The latest mark that a scan has found chosen, or that has followed from it by receipts, and
  // when it was first seen to have this ballot and this length.
  ExtentId open{};
  wire::Mark mark;
  Time used_at{};
  std::optional<Time> orphans_since;
  std::optional<Time> reserved_since;  // The manifest has had a successor since then.

  LogEndState end = LogEndState::kKnown;
  ExtentId end_sought_in{};  // An end that was unknown there may be known in a later extent.
  BlockCounts blocks;
  uint32_t untraced_blocks = 0;  // These count as lost too, because their records are unknown.
  // For reports. A scan that cannot find the end of the log counts nothing, and does not lower it.
  std::optional<uint32_t> lost_blocks;
  uint64_t bytes_left = 0;
  bool busy = true;
  bool waiting = false;
  bool is_crowded = false;       // As in the plan, or its open extent is.
  bool is_on_last_hope = false;  // As in the plan.
  std::string blocked_reason;

  bool knows(ExtentId extent, const wire::Mark& other) const;
  void set_mark(ExtentId extent, const wire::Mark& chosen, Time now);
  // As after a scan of a session that has just been created.
  void start_empty(const wire::Manifest& manifest, Time now);
  bool is_well() const { return !busy && !waiting && blocked_reason.empty(); }
  // Takes over the mark and counts its new blocks, if that leaves nothing for a scan to find.
  // Otherwise it changes nothing, and returns false. No pass may be running.
  bool follow(const wire::Accept& accept, Time now);
};

}  // namespace shardkeep::repair

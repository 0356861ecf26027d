// What a steward remembers of a session from one pass to the next. Nothing here is needed for
// safety: a new steward starts with an empty one, and finds everything out from the holders.
#pragma once

#include "core/repair/scan/log_summary.h"
#include "core/repair/steward/condition.h"
#include "core/repair/steward/known_mark.h"
#include "core/repair/steward/paces.h"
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

// Each part keeps its own invariant, and none depends on another.
struct SessionRepairState {
  SessionId session{};
  SessionCondition condition;
  KnownMark known;
  PassSchedule schedule;
  RollPace rolls;
  SpreadPace spreading;
  WindowWatch window;
  std::unique_ptr<ScanCursor> cursor;  // Kept only while the session is being written.
};

}  // namespace shardkeep::repair

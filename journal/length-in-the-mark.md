# The session's length is part of the mark

**Every mark carries the session's length, so the latest record for each index is the answer, in whatever order headers arrive.**

**Problem.** The starting design has truncations as records that must be "carried forward" when their
extent is dropped, or the truncated blocks come back. That is a second mechanism beside compaction, and
it makes the table depend on the order in which headers are applied, while listings arrive from 14 slots
of many extents in any order.

**Options** (reasoned; there is nothing to measure).

1. Replay records in order, and re-record truncations before dropping an extent. A reader must buffer
   until it has a prefix, and a missing header leaves even the length unknown.
2. Keep a "truncated to" figure per extent in the manifest, merged on each drop. Less to write, the same
   ordering problem.
3. Put the length in every mark. Each index below the length must have been written after the last
   truncation that reached it, so the latest record per index is the answer, and truncation records have
   nothing left to say.

**Chosen: 3.** The table becomes a maximum per index: idempotent, and indifferent to order
(`core/session/records/table.h`). It costs three bytes a mark. This changes the wording of R9, not what it promises.

**Not done: the critical set in the mark too.** It would remove the re-recording of demotions, but a caller
who marks every other block critical would make each mark, sent 14 times per append, as long as the
session. A demotion instead rides in the header of the append that pushes the block out of the window, so
the moving window costs no extra record, and the compactor repeats it before dropping that extent.

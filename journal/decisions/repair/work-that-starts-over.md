# Background work that starts over (design, mostly not built)

**Progress should belong to an extent, and only a change of that extent should void it.** Today it belongs to a pass, which begins at the newest extent, and whose
proofs hold for one revision of the manifest. Independent tests with owners that never rest showed four losses of that kind, which have small cures:
[L3001](../../bugs/repair/bug-L3001-a-long-session-that-is-written.md), [L3005](../../bugs/repair/bug-L3005-a-steward-that-keeps-restarting.md),
[L3006](../../bugs/disks/bug-L3006-streams-starve-repair.md) and [L3007](../../bugs/disks/bug-L3007-trims-starve-repair.md). The rest of this page is reasoned from the code.

## What still starts over

| Work | What voids it | When that matters |
|---|---|---|
| A pass | News of any holder, a change of the settings, or the steward's restart | They come more often than the healthy extents can be scanned, which takes 45 s for 4,194,304 blocks |
| The first rebuild | It waits for a scan of the whole session, and for one swap | The same sessions (H3062) |
| A clearance under a window | A roll, any new revision, or a truncation after 2 s | A drain, or a move off a dead node, does not end (H3051) |
| A trim | Any new revision if its extent is sealed, or a truncation after 2 s | Bulk blocks keep critical parity (H3052) |
| A scan of a forkable session | A removed snapshot, if an old version is truly lost | The extents behind that version wait until no snapshot is removed for a while |
| The grace of a node that is shut in, and idle times | The steward's restart, and for idle times a roll too | Expiry and eviction stop (H3050) |

## What it should be

1. **Split the pass in two.** A *follower* keeps the table of blocks, and extends it with each mark. It is the only part that walks the log, and it needs the headers of one slot or two,
   not of all. The table outlives rolls, snapshots and news of holders, none of which changes what is live.
2. **Give each extent a state:** its slots as the manifest had them, the count of its holders' changes, and its least margin. News of a node marks only the extents that name it. A *visit* lists
   one batch of marked extents, the least margin first, and swaps, rebuilds and clears those alone. So no swap waits for the whole scan.
3. **Let the manifest order a new steward's work.** An extent that names a node which is down, or has a move, is known to be damaged without any listing. Until the table reaches it, all its records that have k fragments
   count as live. That may rebuild a dead record, and frees nothing. A restart then loses one visit.
4. **Tie proofs to the extent.** A trim compares its extents' slots and the count of recoveries, in place of the revision. A notice names the slot's `move`, and a roll copies the notices into the next
   extent's opening. Extend `spec/freeing.pml` and `spec/notices.pml` with rolls first.
5. **Make the window a visit of its own,** over the few extents that it covers, beside the others. `kWindowWaitsForAPass` can then go. A trim verifies a bounded run of records by `List.only`, and frees those before it goes on.
6. **Store the last use** in the slot's opening, so that a roll carries it along and a new steward reads it.

The incremental cursor, the kept listings and the hand-over between passes would all go, since the states of the extents do their work.

The simulator needs a phase in which owners never rest, snapshots are taken, a rack flaps and stewards restart, with a bound on each kind of work. `BusyOwner` is a start. Its
network must have a delay, because a scan takes no virtual time otherwise.

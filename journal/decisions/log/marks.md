# What a mark holds

**A mark carries the session's length and only its last run, and the owner sends it again to confirm a read.** So headers may arrive in
any order, a mark's size is constant, and reads and writes share one kind of round. The options were weighed by reasoning.

## The length

At first truncations were records that had to be carried forward when their extent was dropped.

| option | |
|---|---|
| Replay records in order, and record truncations again before a drop | A reader must buffer until it has a prefix, and a missing header leaves even the length unknown |
| A "truncated to" for each extent in the manifest | Less to write, with the same problem of order |
| **The length in every mark** | The latest record for each index is the answer. It costs three bytes |
| The critical set in the mark too | A caller who marks every other block would make each mark as long as the session |

## The last run

A mark listed a run for each ballot that had written, and a handle that lived for one turn never did its housekeeping. After 6,000 turns
the manifest had 84 KB, and at its limit the session could never be written again.

| option | why not |
|---|---|
| Keep the runs, and compact the small extents | By calculation, a 32-run extent would have to be emptied every 32 turns, which rewrites about 16 blocks a turn |
| Let the next owner continue the run after a clean close | A worker that dies, or that stays alive and idle while another takes over, never closes |
| Take the highest ballot seen for each number | If the true record's headers were all lost, an orphan would pass for it, which is a wrong answer in place of *lost* |
| **The mark names the last run, and the first record of each run names the one before** | Chosen |

A new owner also does overdue rolls and compaction before its first write. Rolling beside the write always lost the race: 3 rolls in 4,000
turns, where 60 were due. After a million simulated turns the manifest had at most 12 extents, as after 4,000.

## Confirming a read

Asking a majority whether they have promised a higher ballot fences, but is not linearizable: a read-only handle may write a new version
back and return it, and the owner return the old one later. The choice was checked in [Spin](../../../spec).

| option | |
|---|---|
| Read-only handles return only what the owner has declared acknowledged | They would miss the last write of an owner that died |
| Slots report their mark's length, and the owner waits if it is ahead | A second kind of round |
| **Send the mark again, and choose the version afterwards** | Fragments are fetched meanwhile, so it adds no latency unless the version changes |

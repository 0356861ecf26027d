# Reading one version beside a busy owner

**A stream keeps the entries of the table that are replaced after its first mark, and asks the nodes to hold their fragments.** A hold is
only a hint, so the worst outcome is an error. The rules are in [R10](../../../docs/internals/protocol.md#r10) and [R13](../../../docs/internals/protocol.md#r13).

## The problems

`get` and `restore` read each block as it was at some moment, so beside an owner that overwrites they gave a state that never existed (W307).
And the owner frees a version within 25 ms, so a block of 16 MiB that was written eight times a second could never be read at 500 Mbit/s (H302).
Checking the versions afterwards would mend the first, but such a reader would then always fail, for the reason of the second.

## The options

They were reasoned, except where a figure is given.

| Option | Why it lost |
|---|---|
| Read again what has changed, until nothing has | It never ends beside an owner that is quicker than one round. A pipe cannot be rewritten, and `on_block` has promised that its bytes are final |
| Free every version some seconds late | Every session pays, with its write rate times that delay, and a long read still fails |
| The owner delays its releases for readers | The steward and the collector free too, and each new owner would have to learn of the readers |
| Keep a fragment while it is being fetched | It helps one block, and not those that a long read has yet to reach |
| Nodes put off the release itself | The fragments would count against the quota, so a reader could make the owner *full*. Stewards would keep listing them as garbage |
| **Nodes drop the record, and lend its bytes on** | Chosen. The arena already keeps freed bytes for a reply that is being sent |

- **Every stream, and no option.** The old promise, "at least as new as at the first `next`", still holds. A reader's stream costs three
  small messages to each node, and one more every 2 s. It waits for none of them. An owner's costs nothing until the owner overwrites or truncates.
- **No copy of the table.** A million blocks would take over 100 MB, for every `restore` of a range too.
- **Copies name their origin.** Equal checksums would have told a compaction's copy from an overwrite without a new field. But the checksum is a
  CRC, so all blocks of one size that end with their own CRC-64 have the same one. Block versions can build on the origin.
- **`restore` lays out its buffer at the stream's own mark.** It used to refresh first, which was a round trip more, and another version.

## What failed

- An owner first sent its hold when its table replaced an entry, just before the release. The simulator let the release overtake it. It now holds when the
  write is submitted.
- A single read first held from its first restart (commit "Give a stream one version of its session, and let nodes hold it for the reader"). After a
  partition every queued read restarts once, and the client sent 66 requests for each call where `Strain` allows 51. It now holds from the second, and within
  the budget for reactions.

## Tests

`OneVersion`, `Holds`, tests/processes/client/test_reads_beside_a_busy_owner.py, and the oracle, which demands one state for all blocks of each stream.

## An owner's stream that is opened before it is read

The audit found a hole in the first version. An owner's stream chose its blocks when it was opened, and took its snapshot at the
first confirmation. With an append and an overwrite in between, it gave the old length with the new bytes, and after a truncation
it said *not found*. The simulator missed it, since its workload asks for the first block at once.

The stream now takes the snapshot where it chooses. An owner's table has only acknowledged records, so that is a state which
existed, and the confirmation still shows that the owner was not fenced. Choosing again after the confirmation would have
wasted the reads that start beside it. `OneVersion.IsOneThatExistedIfWritesComeBeforeTheFirstBlockIsAskedFor` failed before.

## An owner's stream beside a write that others have read (W441)

That fix caused a bug, which seed 49871946874 found. The owner's table is a state that existed, but not always the latest: a read-only
handle had read an overwrite whose acknowledgement was still on its way to the owner, and the owner's later stream gave the older bytes.

An owner whose last mark is not known to be chosen now chooses its blocks after the first confirmation, as a read-only handle does. By reasoning that costs
such a stream one round trip. Any other owner's table is the latest, and its reads still start beside the confirmation.
`OneVersion.IsNoOlderThanWhatAnotherHandleHasRead/Owner` failed before, as *unavailable*, since there the old version had been freed. The seed now passes.

## An owner's stream that is opened just after a write (H508)

An audit saw an owner's stream end as *unavailable* on a healthy cluster, 0.1 ms after the same handle had called `truncate`. The first
guess was that the release had overtaken the hold, but both use one connection. The stream held when a write was *submitted*, and this
write had been submitted before the stream existed. So it held only when the owner heard that the truncation was chosen, and the steward had freed the
blocks by then. On real processes that happened in 4 of 573 tries.

A stream now also holds if such a write is queued or in flight when it is opened. None of 1,767 tries failed.
`Holds.AnOwnersStreamHoldsAgainstAWriteThatWasCalledJustBeforeIt` failed before.

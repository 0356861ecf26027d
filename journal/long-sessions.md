# A long session in short steps

**A steward goes through a session in batches of extents, from the newest to the oldest.** With 600,000 blocks, that took a node's longest turn from 892 ms to 8.5.

A review found that one idle session of 600,000 tiny blocks stalled its steward's only thread for 1.3 s. Nothing
showed it, so nodes now export `longest_turn_seconds`: the most processor time that one event took.

## Figures

Measured with `tools/long-session` of commit c66b8df on 16 real nodes, one run each. The machine was busy, so the times of the
stages decide nothing. A turn is counted in processor time, which other processes inflate less. Each turn is the
longest of the last minute or two, and each heap the largest of any node, of which about 30 MiB is its own index.

| 600,000 blocks of 16 bytes | before | after |
|---|---|---|
| written | 892 ms, 295 MiB | 5.0 ms, 38 MiB |
| idle | 892 ms, 310 MiB | 5.5 ms, 39 MiB |
| resumed | 892 ms, 293 MiB | 8.5 ms, 37 MiB |
| one holder replaced | 871 ms, 1,259 MiB | 8.5 ms, 39 MiB |
| deleted | 871 ms, 1,225 MiB | 8.5 ms, 37 MiB |

A run towards the limit of 4,194,304 blocks was stopped at 2,263,552 blocks in 540 extents, since writing had
taken 13 minutes. One holder was then replaced. The steward's heap was 145 MiB, where other holders had about
110 MiB for their index. The longest turns were 5 to 26 ms, also on nodes that held almost nothing. That points to
the handling of the manifest, which has not been profiled.

## The options (reasoned)

| | |
|---|---|
| A second thread for stewards | It cures the stall and not the memory, and the simulator could no longer replay the core |
| The same data, with its loops cut into steps | The same memory, and freeing it is one long event |
| A lower limit on blocks | The work stays proportional to the limit, and logs of small records are a real use |
| One visit for each extent | A swap of the manifest for each extent, and as many round trips in a row for a session of the usual size |
| **Batches of extents, from the newest to the oldest** | The first record that is met for a block is its latest, so a batch can be judged alone. A session of the usual size is one batch, and is treated as before |

Two bits for each block would do for one pass. The table takes eight bytes, because a short visit must find the
record of a block that has just been demoted without listing the log again.

One rule became weaker. Nothing used to be freed if a header was missing anywhere in the log. Now a batch may free
records before an older batch shows a gap. That is safe, since an older record cannot bring a superseded one back.

## What was wrong besides

- A resuming client sends a listing request for every extent on one connection, and a connection's turn was bounded
  by frames and bytes, not by work. It now also ends after 1 ms.
- The collector freed all of a deleted session in one event, and searched the manifest once for each holding.
- The status report and a quota's recount went through every block. Both now read running totals.
- The scrubber was bounded already.

## What went wrong on the way

- Headers were kept in a protobuf arena, so that a census could be freed at once. The test counted 20,000 frees
  in one event all the same: an arena frees each string by itself. Names are now kept as plain bytes.
- A look used to begin again whenever the manifest changed. A long one would never end while its owner rolls, so it
  now learns the new records and goes on. The first test of that could not fail, as its planted bug showed: the
  pipelined writes had outrun the rolls, and left too few extents.

## Long manifests

A profile in the simulator, of 20 rolls of a session with 541 extents (254 KB), showed that the time goes into copying,
parsing and freeing the manifest: about 3 ms each time, and several times in one event. Shared copies are now kept on a
protobuf arena, and two copies were removed. These are events of all 16 nodes and the client, on a busy machine:

| | before | after |
|---|--:|--:|
| making and freeing a shared copy | 3.2 ms | 1.0 ms |
| events over 5 ms | 527 | 161 |
| the 100th longest event | 15 ms | 7.7 ms |
| the 10th longest event | 41 ms | 36 ms |

That is a smaller factor and no bound. A bound needs hints and views that carry only the extents that changed.

## An extent that cannot be rolled

Without etcd an owner went on writing into one extent, and a steward's memory followed it. Writes now wait at 32,768
records, so that a short outage fails none. Truncations may go on to 65,536, and holders refuse anything beyond that.
The campaign does not reach this limit; one scenario does.

## What is still not bounded

- Parsing, copying and comparing a manifest are single steps, whose cost grows with its extents. So the
  goal of a few milliseconds is met at 150 extents, and not at 500.
- While a slot is being moved off a dead holder, the headers of bulk records count as scarce, so every spare slot
  is sent them too. In the larger run each such node's heap grew from 8 to 98 MiB.
- Every roll brings a full visit, so a long session that is being written is listed again and again.

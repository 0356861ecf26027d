# A long session in short steps

**A steward goes through a session in batches of extents, from the newest to the oldest.** With 600,000 blocks, that took a node's longest turn from 892 ms to 8.5.

Measured with `tools/long-session` of commit c66b8df on 16 real nodes, one run each. These are the longest turn of any node, in processor
time, and the largest heap, of which about 30 MiB is the node's own index.

| 600,000 blocks of 16 bytes | before | after |
|---|---|---|
| written | 892 ms, 295 MiB | 5.0 ms, 38 MiB |
| idle | 892 ms, 310 MiB | 5.5 ms, 39 MiB |
| resumed | 892 ms, 293 MiB | 8.5 ms, 37 MiB |
| one holder replaced | 871 ms, 1,259 MiB | 8.5 ms, 39 MiB |
| deleted | 871 ms, 1,225 MiB | 8.5 ms, 37 MiB |

The options were weighed by reasoning:

| | |
|---|---|
| A second thread for stewards | It cures the stall and not the memory, and the simulator could no longer replay the core |
| The same data, with its loops cut into steps | The same memory, and freeing it is one long event |
| A lower limit on blocks | The work stays proportional to the limit, and logs of small records are a real use |
| One visit for each extent | A swap of the manifest for each extent, and as many round trips in a row for a session of the usual size |
| **Batches of extents, from the newest to the oldest** | The first record that is met for a block is its latest, so a batch can be judged alone. A session of the usual size is one batch, and is treated as before |

A batch may now free records before an older one shows a gap, which is safe, since an older record cannot bring a superseded one back.
Keeping headers in a protobuf arena did not help, because it frees each string by itself. It did help the shared copies of a manifest of
541 extents: one takes 1.0 ms in place of 3.2, and events over 5 ms fell from 527 to 161.

## What is still not bounded

- Parsing, copying and comparing a manifest are single steps, whose cost grows with its extents. So the
  goal of a few milliseconds is met at 150 extents, and not at 500.
- While a slot is being moved off a dead holder, the headers of bulk records count as scarce, so every spare slot
  is sent them too. In the larger run each such node's heap grew from 8 to 98 MiB.
- Every roll brings a full visit, so a long session that is being written is listed again and again.

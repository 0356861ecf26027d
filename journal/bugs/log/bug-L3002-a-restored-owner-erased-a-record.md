# L3002: an owner that was restored from a snapshot of its machine erased an acknowledged record

An independent test of real processes, by a model, saved an owner's virtual machine, let it append twice more, and restored it. Its next append timed out. Block 2 was then *lost*, and
the blocks before it hidden, although no node had failed. It showed in 7 tries of 7, and again on 0.4.0 (measured).

**The cause.** The protocol took a ballot to have one writer. The restored handle used a record's name again, and the slots refused. It then withdrew "its" record, and they erased the one of that name.

**The same assumption elsewhere** (found by reading, and shown in the simulator). A copy that was behind:

- read overwritten blocks, since a slot granted a shorter mark of the same ballot without a word;
- could close the extent at its own length, which cut the log short;
- took a new ballot as the owner, with a table that lacked the other copy's records;
- left records of other bytes, under names of the log, on spare slots;
- discarded a draft that its original had published.

**The fix** is [R29](../../../docs/internals/protocol.md#r29). A discard by the draft's creator now also looks at etcd first.

| Option (all reasoned) | Why it lost |
|---|---|
| Only let slots keep what their marks include | A copy can withdraw a record between its fragments and its mark |
| A random part in each record's name | It changes every format, and clones may draw the same numbers |
| Notice the restore, by the clock or by broken connections | A restored machine's clock need not jump, and a new ballot for each new connection would make every restart of a node disturb its owners |
| A round before each write that follows a pause | Most of an agent's writes follow a pause |
| Refuse a closed mark at slots that have later records | An owner rolls just when its records are stuck |

**What it costs.** An owner's roll takes one more round trip, in which its writes wait. A mark carries four bytes for each new record. A failed write's fragments are freed two round trips later,
or by repair, after 30 s, if the handle is closed or fenced before that. A discard reads etcd once more. Nothing that is stored has changed.

**What is left** is L4120. A slot keeps a copy's stray record if it misses both the mark with that record's fingerprint and the copy's own withdrawal, until a later mark includes the name. A reader that takes the
header from that slot cannot read the block, or misses the write. A cure must let readers verify headers, by a chain of checksums that ends in the mark, which is a new format.
With two data fragments, a bulk record is on only half of the slots. Two copies that are cut off from opposite halves can then both store one, but that is beyond the tolerance.

**Tests.** `CopiedOwner*`, `RunningCopies.*`, and spec/copies.pml.

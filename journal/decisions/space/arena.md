# The arena's layout

**The arena holds only facts that prove themselves: entries from one end, fragments from the other, and no state of an
allocator.** So a crash leaves nothing to repair.

A node must hold fragments of 0 to 16 MiB in one piece, survive SIGKILL at any instruction, and spend at most 2.7% on top of the
payload. [The page on the arena](../../../docs/internals/arena.md) has the result. The other options were rejected on paper.

| option | why not |
|---|---|
| Size classes, or a buddy allocator | A fragment one byte over 256 KiB wastes up to half of its cell, and pages stay with a class after the sizes have changed |
| A general allocator inside the arena (Boost.Interprocess) | Its lists take several stores to change, and a kill between two leaves them broken |
| Cells with the header in front of the bytes | Headers outlive their fragments, so each freed fragment leaves a small cell that keeps its neighbours from joining. A start would touch every fragment |
| A table of fixed size | Too small for tiny blocks, or wasted on the usual ones |
| A log with a cleaner | Moves fragments that are being sent, and needs spare memory to do it |
| **Entries from one end, fragments from the other, no allocator state stored** | |

Arena and index take 1.0007 bytes for each byte of 256 KiB fragments, and 1.022 for 8 KiB ones. Under random frees a fragment was
first refused at 87% use, where the reserves allow 93%. With 358,400 fragments, a record and a vote took 1.1 µs, and a restart 0.4 s.

Random kills rarely hit a window of one instruction, and hooks would cover only those that we had thought of. So the test steps a
child with `ptrace`, and starts a store from each of the nearly 600 states that the arena passes through.

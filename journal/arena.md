# The arena's layout

**The arena holds only facts that prove themselves: entries from one end, fragments from the other, and no state of an
allocator.** So a crash leaves nothing to repair.

A node must hold fragments of 0 to 16 MiB in one piece, survive SIGKILL at any instruction, and spend at
most 2.7% on top of the payload (the code costs 1.285 bytes a byte, and the target is 1.32). The simulator
opens thousands of arenas, so opening must not touch the memory. [docs/internals/arena.md](../docs/internals/arena.md) has
the result.

## Options

Only the last was built. The others were rejected on paper.

| option | why not |
|---|---|
| Size classes, or a buddy allocator | A fragment one byte over 256 KiB wastes up to half of its cell, and pages stay with a class after the sizes have changed |
| A general allocator inside the arena (Boost.Interprocess) | Its lists take several stores to change, and a kill between two leaves them broken |
| Cells with the header in front of the bytes | Headers outlive their fragments, so each freed fragment leaves a small cell that keeps its neighbours from joining. A start would touch every fragment |
| A table of fixed size | Too small for tiny blocks, or wasted on the usual ones |
| A log with a cleaner | Moves fragments that are being sent, and needs spare memory to do it |
| **Entries from one end, fragments from the other, no allocator state stored** | |

The idea is that the arena holds only facts that prove themselves, and that each appears or disappears
with one store. Free space and the index live on the heap, and a start derives them. So there is nothing
to repair after a crash, and a torn write, a flipped bit and leftover bytes are all the same case: no entry.

Entries are Protocol Buffers, as headers and marks already are, and they have no fixed size: a mark has a
run for every ballot. The price is that every vote writes its holding's entry again.

## Measured

`build/tests/store_test` prints these.

| | |
|---|---|
| bytes of arena and index per byte of 256 KiB fragments | 1.0007 |
| the same for 8 KiB fragments | 1.022 |
| the least use at which a fragment was refused, in 64 MiB under random frees, with half the fragments 256 KiB and half of any size below | 87%, where the reserves alone allow 93% |

Once, with a throwaway loop over `Store` on a lazily mapped 96 GiB arena, holding 358,400 fragments of 256 KiB
in 1,400 holdings: a record and a vote took 1.1 µs without the payload, and a restart 0.4 s.

The heap's share is computed from the containers' sizes, not taken from the allocator. To keep it at 40
bytes a record, a holding's records are a sorted vector and a place is packed into one word.

## Testing the crashes

Killing a process at random rarely hits a window of one instruction, and hooks for a test would cover only
the windows that we had thought of. The test steps a child through a script with `ptrace`, and starts a
store from every state that the arena passes through: nearly 600, and about 10 s. It is skipped where
tracing is forbidden.

The table's length was first a bare word. On rereading: a flipped bit there would hide entries that return
when the table grows again, and by then they may point at reused memory. It now carries its own check.

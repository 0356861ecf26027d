# The lab's yardsticks: a bare replay, and the cores' time by role

**After each run, a C++ program moves the first storm's bytes again on a fresh copy of the network. During the storm, a process of its own samples every thread's `schedstat`.**
[The lab's page](../../../docs/testing/lab.md#the-replay) has the rules, and [the first table](../../runs/where-the-time-goes.md) the results.

The wire time is out of reach on one machine. Bare TCP takes 1.06 to 1.15 times as long for storm-fast's large resumes, and five times for a crowd (measured). So a ratio to the wire does not say what is left to gain.

| Which program | |
|---|---|
| The rehearsal of real machines, in Python | Not tried. One interpreter would run a crowd's 4,000 ends, and a slow yardstick flatters. It stays for real machines, where each pulls little |
| The roofline's | Not tried. It links the product's cipher, so it is no fixed yardstick between builds |
| **The resume benchmark's `sendfile` and blocking reads** | Chosen. Both now use `lab/bare/sockets.h` |

| When | |
|---|---|
| Before the run | The hosts that fail, and the sessions' sizes, are only forecasts then |
| After it, beside the cluster | Repair and later faults would slow it |
| **After it, on a network that is built anew** | Chosen. It has the true bytes and hosts |

At first all threads had one priority, and storm-mixed's tiny resumes took 20 ms at the median, and 24 at the most. With short flows first, they take 5, and 7 to 12 (measured: one run, and six with other seeds).
The choice of the best round changed with it, from the slowest resume alone to its product with the median. The large resume took 297 ms before, and 296 to 312 after.
A crowd's replay takes 24 ms at the median. It has a thread and a dial for each of 2,176 connections, and no cheaper design was tried, so the true floor may be lower.

`perf` would split the time further, but needs privileges and a large file. `schedstat` needs neither, and also has the waits for a core. The lab's own processes, with the sampler, use 2% to 3% of the cores in a fast storm. One reading takes 6 to 9 ms,
and about 20 in a crowd (measured). This kernel does not time interrupts exactly, so the switches' share comes from ticks and overlaps the threads' time.

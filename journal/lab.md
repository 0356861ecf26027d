# The lab: how it stays honest and out of the way

## Links

A `tbf` burst is sent for free, so a large one flatters short transfers, while one below 64 KiB makes
the kernel split every offloaded packet. The burst is 72 KiB at 500 Mbit (1.2 ms), and frames are 1,500
bytes; no other size was tried. `tools/lab links workloads/storm.toml`, on 32 cores under BBR:

| bare TCP | over wire time |
|---|---|
| one host to another | 1.05x |
| 8 hosts into one, and one out to 8 | 1.05x |
| 8 hosts into both hosts of a rack | 1.05x |
| one 2 MiB block from 8 hosts | 1.04x |
| all 48 hosts pulling equal shares from 8 fixed others | 1.23x to 1.28x (Reno: 1.18x to 1.34x) |

The first four are the cost of headers. The last, taken for 1 s and 3 s on a busy machine, loads every
uplink fully in both directions and cannot move work off a slow sender. It first measured 4.5x, which
looked like a fault in the fabric; it was 768 Python threads taking turns at the interpreter's lock.

## Resumes need a process before they have a host

`busiest` and `metadata_leader` can only be drawn at the event, and they decide which hosts may take
resumes. Starting the processes only then would put gigabytes of page faults into the storm, or, a
few seconds earlier, into the `before` latencies that the ratios divide by. So they start ahead of the
timed part on no host, and enter its namespace with their order, before they make a client.

## Power loss stops processes, and kills them later

Behind a disabled port, a stopped process cannot be told from a dead one, and freeing six arenas
would take cores from the storm. On loopback it is also the only way to send no reset without root.

## Content

A block is eight interleaved xorshift128+ streams seeded by its id, so a reader needs no table of what
was written. With AVX-512, filling 2 MiB takes 56 us and checking it 66 us (best of 2,000, in cache).

## The generator's own delay

`lab_lag_ms` was added after a soak showed calls being made seconds late. The disk was suspected, but
two plain loops, one writing to it and one to shared memory, saw no such stall while a lab did.
`Session::size()` waits for the library's thread, and the generator asked it before every call; it now
keeps its own count. Whether that was the whole cause is not known: the machine was overloaded too.

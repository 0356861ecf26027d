# One wheel, an image and a chart

**One wheel, built on Debian 12, serves every system with glibc 2.34, and a script updates the chart's pods rack by rack.**

| Where to build | |
|---|---|
| A manylinux container | Not built. It would reach glibc 2.28, but needs a container engine and a second recipe for ten libraries |
| Debian 12, with its libraries copied into the wheel | Chosen. They need glibc 2.34, as in RHEL 9 and Ubuntu 22.04, although Debian 12 has 2.36 |

The portable build binds an old version of one symbol of the C++ library, and auditwheel fails it if anything else needs a newer system.
That is all the evidence for RHEL 9 and Ubuntu 22.04: the wheel has run only on Debian 12 and 13. nanobind supports the stable ABI only
from Python 3.12, so the wheel has a second module for 3.11, where a wheel for each Python would need each interpreter.

A pod shares its machine's IPC namespace, or it would lose [the witness](../space/witness.md) at every update. A first container asks for the
machine's rack, where a release for each rack would be 200 releases. The tests use a fake API server, and no real Kubernetes.

| Updating rack by rack | |
|---|---|
| A rolling update, one pod at a time | Safe, but 4,000 steps. With more at a time, it takes down several racks at once |
| An operator | Not built. It is a second service to run and secure |
| A script that deletes one rack's pods at a time | Chosen |

## Following the guide

A script ran the guide's commands on seven virtual machines, each a bare Debian under systemd-nspawn, and none failed. Two nodes were cut
off and killed, the file was read intact at once, and repair was idle 11 s after their return. A node kept its votes over `systemctl restart`
and over SIGKILL. The guide was wrong in one place: a node spends seconds on taking its memory after `systemctl` has returned.

## Slow start after idle

A simulated storm had found little gain in `tcp_slow_start_after_idle = 0`, but it looked at the tail, and the gain is in the median.
Measured in the lab on a busy machine, at 10 Gbit/s and a light load, in milliseconds over three seeds:

| Round trip | Setting | Read, median | Read, p99 | Append, median |
|---|---|--:|--:|--:|
| 1 ms | 1, the default | 8.7 to 9.4 | 13 to 18 | 10 to 14 |
| 1 ms | 0 | 3.8 to 4.0 | 11 to 22 | 7 to 9 |
| 10 ms | 1, the default | 63 to 64 | 74 to 80 | 64 to 66 |
| 10 ms | 0 | 12 to 13 | 67 to 69 | 25 to 33 |

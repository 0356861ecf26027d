# One wheel, an image and a chart

**One wheel, built on Debian 12, serves every system with glibc 2.34, and a script updates the chart's pods rack by rack.**

Everybody had to compile, for 10 to 15 minutes on two cores, and only on Debian 12. Inference hosts mostly run something
else.

## The wheel

| Where to build | |
|---|---|
| A manylinux container | Not built. It would reach glibc 2.28, but needs a container engine and a second recipe for ten libraries |
| Debian 12, with its libraries copied into the wheel | Chosen. They need glibc 2.34, as in RHEL 9 and Ubuntu 22.04, although Debian 12 has 2.36 |

The obstacle was the C++ library, which a wheel must take from the system. GCC 12 gave `std::condition_variable::wait` a
new symbol version, which those two systems' compilers predate. The portable build binds the old version
(`cmake/old_libstdcxx.h`), and uses spdlog as headers, because Debian's compiled one needs the new. auditwheel fails the
build if anything else needs a newer system. That check is all the evidence for those systems: the wheel has run only on
Debian 12 and 13.

nanobind supports the stable ABI only from Python 3.12, and Debian 12 has 3.11. One wheel for each Python would need each
interpreter, and dropping 3.11 would drop the system that we test on. So the wheel has two modules, and Python 3.11 finds
its own first. The other is compiled against headers that are unpacked from Debian 13. The wheel has 7.8 MB.

Measured with `make test-dist`, on a busy machine: in a bare Debian 13 without a compiler, making a virtual environment,
installing the wheel, and running the README's example and a secure cluster of 20 nodes took 6 s together. On Debian 12 it
took 7 s. The source distribution builds on Debian 13 after `tools/setup`. None of this is in CI, because it compiles
everything twice more.

The Python tests of the client itself were run once on the stable ABI's module, under Python 3.13. Of 100, one failed, and
only because it allows no output on standard error, where Python warns of a fork in a process with threads.

## The chart

**The witness decides the pod's shape.** An arena in a volume of the pod would go with the pod. One on the machine without
the machine's IPC namespace would keep the data but lose the votes at every update. So the pod shares that namespace, and
the test fails without it.

**The rack** is a label of the machine, which a pod cannot read. A release for each rack would need no access to the API
server, but 200 releases. So a first container asks for the label, and only that container gets a token.

| Updating rack by rack | |
|---|---|
| A rolling update, one pod at a time | Safe, but 4,000 steps. With more at a time, it takes down several racks at once |
| An operator | Not built. It is a second service to run and secure |
| A script that deletes one rack's pods at a time | Chosen |

Testing the script against a fake API server found two faults. It deleted pods again while they were still stopping. And
it cannot itself roll back a rack that is ready but unreachable, because a count of nodes that are up does not say which
are missing; the guide gives the step by hand.

No Kubernetes and no container engine could be run for the tests. Building Helm takes over seven minutes of processor time,
and the image ten, so only the script's test is in CI.

## Following the guide

A script cut the blocks of commands out of the guide, changed only the addresses, and ran them as a user with `sudo`. Each of
seven virtual machines booted a bare Debian under systemd-nspawn, on the machine's own network, with a local copy of
Debian's packages. Six had Debian 12. One node had Debian 13, and was installed from the wheel.

No command failed. `make deb` took 2.5 minutes on eight cores, and all the rest about three. Two nodes, one of them a member
of etcd, were cut off and killed, and the file was read intact at once. They were booted again, and repair was idle within
about 11 s. Under systemd a node kept its votes over `systemctl restart` and over SIGKILL.

The guide was wrong in one place: the first `status` showed five nodes, because a node spends seconds on taking its memory
after `systemctl` has returned. It now says to wait. The commands for the kernel also ran, on two machines.

## Slow start after idle

An earlier simulation of a storm ([flow-control](flow-control.md)) found too little gain in `tcp_slow_start_after_idle = 0`. But it
looked at the tail, and the gain is in the median. Measured in the lab on a busy machine, with the setting written into
each host's namespace: 15 racks, each a zone, on 10 Gbit/s; 8 sessions that each read 2 MB/s and append 0.5 MB/s; 25 s. The
ranges are over the seeds 1 to 3, in milliseconds.

| Round trip | Setting | Read, median | Read, p99 | Append, median |
|---|---|--:|--:|--:|
| 1 ms | 1, the default | 8.7 to 9.4 | 13 to 18 | 10 to 14 |
| 1 ms | 0 | 3.8 to 4.0 | 11 to 22 | 7 to 9 |
| 10 ms | 1, the default | 63 to 64 | 74 to 80 | 64 to 66 |
| 10 ms | 0 | 12 to 13 | 67 to 69 | 25 to 33 |

The p99 of so short a run probably consists of each connection's first reads, which start slowly either way.

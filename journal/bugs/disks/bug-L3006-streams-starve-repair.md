# L3006: streams from slow disks starved repair

An independent test of background work beside busy sessions, by a model, found it in `39d4699b`.

**How it showed.** 80 clients kept restoring sessions from disks that read 8 MB/s. Two racks failed, and a third, 90 s later, cost all eight blocks of a session that nobody had read.

**Cause.** A disk took its reads strictly by priority, and streams come before all of repair. A block without a margin needs each of its eight disks, so one busy disk stopped it.

**Fix.** Each kind of read has a lane, and busy lanes share the bytes by weight (`disk/read_queue.h`). A floor for repair alone would have left drains, trims and the scrubber to
starve, and streams behind plain reads. The weights are reasoned, and were not tuned.

**Tests.** `Priorities/BusyWithReads.*` fills the disks with plain reads, critical ones and streams. All three lose blocks with the old order. The simulated drive
has a limit of speed for them. The run on real processes lost nothing with the fix.

**Cost (reasoned).** On a disk that is full of work, streams keep a third while blocks have no margin, and a fifth while a slot's new copy is verified as well. They keep four fifths
beside the repair of other bulk blocks, and eight ninths beside the scrubber. A disk with time to spare serves all as before.

# Forks in the client

**A fork's log is its ancestors' extents followed by its own.** The client puts those extents in front of the manifest that a handle keeps, sealed at the snapshots' marks and at positions below 0.
Listing, reading, streams, names, gaps and verdicts then needed no rule of their own. A snapshot is read as an empty fork that exists only in the client. [The design](forks.md) has the rules.

The figures are measured, with 20 nodes and TLS on a machine that others kept overloaded. So trust their ratios, and not their times.

## What lost

These were reasoned, and not built.

- **A fork's positions go on from its parent's.** Nothing would have to be renumbered. But position 0 means "the first extent" in 14 places on the nodes, such as collection, quotas and retracing.
- **A rewind as a new base.** It would have no limit, but would give a session ancestors in mid-life. A rewind is now a write that is worked out when its turn comes, so it keeps its place in a pipeline.
  Its records carry the snapshot's versions, and no origin. So `restore` with `have` skips them, and a follower still hears of them.

## One table for a base

A process lists a base once, and each child copies that table. A base of over 65,000 records is not cached, because the first child learns each header twice. The branch `trial-child-shared-table` lets a child's
`Table` keep only its own records, and ask a shared one for the rest. It is not merged yet. This is a fork's processor time in the client, beside 0.8 ms for a create:

| The base | A copy | Shared |
|---|--:|--:|
| 4,000 blocks | 1.4 ms | 1.8 ms |
| 50,000 blocks | 8.0 ms | 4.9 ms |
| 50,000 named blocks | 41 ms | 6.3 ms |

Both columns include a walk of the table by compaction, which now waits until a fork has a sealed extent of its own.

## Depth 30

Each of 31 sessions wrote one part, and a new client resumed the last and read all of it. The plain session had the same blocks.

| Size | At first | Now |
|---|--:|--:|
| 248 MiB | 1.21 | 0.96 to 1.2 |
| 31 MiB | | 1.5 |
| 2 MiB | 2.4 | 1.9 to 2.0 |
| 2 MiB, with open connections | 3.2 | 2.7 |

Two changes came together, and took the client from 18.6 to 15.7 ms of processor time, beside 8.9 ms for the plain session. Copies of the view had taken 17% of it, and are fewer now. And a small inherited extent
is listed at three slots, plus the nodes that nobody has asked yet, where it was listed at all 14.

What is left of a tiny session's cost is eight requests for each ancestor's block, and a read of 31 manifests. A `resume` that reads nothing takes two to three times as long as a plain one.
Listing the ancestors only after the resume has returned would hide that, but would add a round trip before the first byte.

## Many forks from one process

A client sent all its requests to one gateway, whose thread took 1.3 ms for a create and 2.7 ms for a fork. Beyond 16 changes in progress, it now spreads them over the gateways that it has heard.

| 4,096 calls, 128 at a time | One gateway | Spread |
|---|--:|--:|
| Creates | 8.0 s | 2.4 s |
| Forks | 15 s | 4.4 s |

Spreading only over nodes that were heard anyway did nothing for creates, since a client that only creates talks to one node. So it pings the others first. Concurrent forks of one snapshot also share
their parent's look-up and touch, which halves the messages that the client receives.

**8,192 forks of 512 snapshots took 23.4, 29.8 and 21.9 s in three runs, which misses the target of 10 s.** That includes the snapshots, and each child reads its inherited block, appends and closes. No call failed, and every read was right.
Snapshots of many sessions then ran at 930, 1,337 and 2,073 a second. Nothing else ran on those 32 virtual cores, but their host was short of processors: with the benchmark of HTTP that followed each run, they waited 470, 176 and 45 s
in all for it. The run that waited least still took twice the target, so the host is unlikely to explain the miss (reasoned). They now take [11.1 s through one client, and 6.4 s through four](../../runs/bounds-of-claims-forks-and-http.md).

## Bugs

All were found before the release, by the simulator's oracle or by independent tests on real processes.

| Id | What happened | Cause |
|---|---|---|
| W1820 | A fork lost a pin that had been given again after a demotion | A default place, which is position 0, stood for "before everything" |
| | Writes behind a failed rewind said *not found* | They got the rewind's own error |
| | A fork did not count as a use while only the mark had the time to live | The touch was skipped if the manifest had none |
| | A snapshot that had been listed ended as *fenced* | *Not found* dispelled the doubt, although the request had been sent twice |
| H1850 | A read-only token got *in doubt* | A denial is believed only from several gateways, so the request counts as sent twice. Such a token now raises no doubt. Not counting denied copies was wrong, since a denial may follow the effect |
| H1851 | After the keys were replaced, a handle could not read its inherited blocks | The read got a new pass, and went on with the old one because its holders were the same |
| H1854 | A fork whose snapshot had gone ended *in doubt* under load | Nothing proved that an earlier copy had made no session. The gateway now asks the slots |
| H1821 | A rewind timed out while etcd had no majority, and failed the writes behind it | A snapshot was looked up only linearizably |
| L1822 | A forked draft replaced an intact session, although no new reader could list its base | The check of the draft took the base's headers from the process's cache |
| H1855 | With `keep_last=2`, overwrites and one append a turn, a session had 194 extents and 2 GB of headers after 1,000 turns | Compaction left alone whatever a snapshot named, and the latest always named every extent. It now empties those too, and only their drop waits |

# H1014: with a million keys, compactions queued until etcd was full

A replay of the transactions' shapes against a real member, by a model, found it.

**How it showed.** At 4,200 pairs of a create and a deletion a second, beside a million keys, the database grew steadily by 3.2 MB/s. The quota of 8 GiB would have been reached in 40 minutes.

**Cause.** Nodes asked for a compaction after every 32 MiB, which was every 6 s. One walks all keys and took 20 s, and etcd queues them without merging.

**Fix.** A node that wins the lot asks its member for the size in use. A compaction is due after as many wins as make a quarter of that, and a key in etcd counts them.
Below 256 MiB nothing changes, and nothing is counted. If compactions fall behind all the same, the database grows and so they become rarer.

| Option (reasoned) | Why it lost |
|---|---|
| Smaller odds in a larger database, without a key | The odds fall as the history grows, so the wait has a heavy tail. With 0.8 GB, one wait in a thousand would reach the quota |
| Wait for the running compaction, by a physical one | All who waited would then ask at once. With a lock, etcd would be compacting all the time |
| A fixed 256 MiB | A small etcd's default quota of 2 GiB is reached by one wait in 3,000 |

**Tests.** `History.OfALargeDatabaseIsCompactedOnceItIsAQuarterOfThat`. [The entry on sparing etcd](../../decisions/membership/sparing-etcd.md) has the runs.

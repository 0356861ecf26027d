# W803: small faults of `status` and the alerts

Independent tests of the real programs, by models, found them in `7c022a74`.

| What showed | Cause | Fix | Test |
|---|---|---|---|
| Names that are not ASCII were printed as `?`, so a LOST session could not be looked up | Every byte above 126 was replaced | Only control characters, and bytes that are not UTF-8 | `Printable.*` |
| More memory was used than there is | Indexes counted as used, although they lie outside the arena. With tiny blocks they are large | They are left out. `--json` and the metrics still show them | `TrueReports.NoMoreMemoryIsUsedThanThereIs` |
| `ShardkeepFillingUp` fired for a healthy cache | It wanted a fifth free, and eviction keeps a tenth | It wants a twentieth while idle sessions can be evicted | `tests/cli/alerts_test.yml` |

**Cost.** A cluster with only a few evictable sessions gets that alert when they are gone, at a tenth free.

A node was also said to be silent about a `tolerance` that is not the cluster's. That did not show: it raises an alarm, which its log and `status` print.

**With disks** more could still be used than there is, after revivals. Their slots may take the index beyond its room, and the figure counted pages that it wanted and the file did not have. `UsedSpace.*` tests that it no longer does.

# H704: with zones, a cluster that refused all new data paged nobody

An independent test of the real programs, by a model, found it on `7c022a74`, under a real Prometheus.

**How it showed.** The zones had 7, 1, 1, 1, 1, 1, 1 and 1 racks. With two small ones down, or the small ones full, no session could be created and no paging alert was pending.

**Cause.** The alerts count racks. With eight zones or more, only two racks of each zone count.

**Fix.** Nodes export three more gauges, and `ShardkeepTooFewZonesWithRoom` counts as placement does. A node cannot export the verdict itself, since it does not know the others' free memory.

**Cost.** One series with labels for each node, and two without. The alarms that only `status` works out, such as wrong clocks and crowded zones, still reach no metric.

**Test.** The case "a large zone does not make up for a small one that is full or down" in `alerts_test.yml`.

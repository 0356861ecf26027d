# Monitoring on the node's own thread

**A node serves its metrics and the status page from its own loop, and collects the cluster's report only while somebody watches.** So it still has no lock.

**Metrics.** prometheus-cpp's own server brings threads, which would need atomic counters on the data
path or a hand-over for each scrape. We use only its registry and serialiser, fill them from the node's
report when somebody asks, and serve them with Beast on the node's loop. So `/healthz` also proves that
the loop turns. This choice was reasoned; the other was not built.

**The page** needs every node's report. Gossiping those would cost every node something all the time, so
the node that is asked collects the report of `shardkeep status`: 32 nodes a turn, and one result for all
watchers. With `shardkeep up --racks 20 --nodes-per-rack 5 --memory 4MiB`, over 20 s, from
`/proc/PID/schedstat`, on a busy machine:

| A node that is | % of a core |
|---|---|
| idle (the median) | 0.20 |
| scraped every 2 s (4.6 KB) | 0.26 |
| serving the page's report every 2 s | 0.69 |

At 4,000 nodes a report is kept for 9 s, and its node holds a connection to every other while it is
watched. That was not measured: the page was seen at 200 racks only with made-up data. At that size a
node's bar is 5 pixels wide, and bars that filled from the left looked like noise; they fill upwards now.

**Forgetting a member** marks its entry in the register and does not delete it. A deletion cannot be
gossiped, so any node that had missed it would have spread the member again. The mark is an ordinary
rumour with a later revision, and a node that is alive after all refutes it as it does an accusation.
The price is one entry for each name that was ever used.

**Trying the procedures** corrected two. The cure for a restored etcd destroyed every session (see
[bugs.md](bugs.md)). And the first draft drained a rack of a small cluster before adding the new one,
which never ends: up to 14 racks, every session has a slot in every rack.

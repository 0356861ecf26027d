# Monitoring on the node's own thread

**A node serves its metrics and the status page from its own loop, and collects the cluster's report only while somebody watches.** The
estimate of repair's time comes from the ages of its bytes, and the count of lost blocks from their holders, so that neither jumps.

prometheus-cpp's own server brings threads, which would need atomic counters on the data path. Gossiping the reports would cost every node
something all the time. Among 100 nodes, one takes 0.20% of a core when idle, 0.26% when it is scraped every 2 s, and 0.69% when it
serves the page. Forgetting a member marks its entry, because a deletion cannot be gossiped.

## A steady estimate

The estimate divided the bytes left by a rate that faded over 2 s, which is nearly zero just after the first fragment.

| Option | |
|---|---|
| Fade over a longer time | Not built. The start gets worse, since the average takes longer to rise |
| `status` measures the rate itself, from two polls | Not built. The command would have to wait, and the page keep state |
| Each node reports its bytes of the last 20 s and the sum of their ages | Chosen |

Measured with 20 real nodes, two of them killed, and `repair --cap 2MB`:

| | Repair took | The first estimates | Later ones rose by at most |
|---|--:|---|--:|
| Before | 61 s | 737, 90, 44, 35 s | 6 s |
| After | 48 s | 21, 21, 21, 20 s | 0 s |
| After, again | 66 s | 40, 38, 37, 38 s | 2 s |

**The estimate is steady but optimistic,** by a factor of about 2, because the last few nodes set the pace. Estimating from the busiest
node would need each steward's backlog for each node.

## A count of lost blocks that does not dip

The sum over the stewards lacked a session from its steward's death until the next one's first scan.

| Option | |
|---|---|
| Show the maximum of the last minute | Not built. `status` keeps no state, and a loss that has ended would linger |
| Write the count to the manifest | Not built. It adds writes to etcd when a failure loads it most |
| The steward tells the holders of the open extent | Chosen |

# A steady estimate, and a count of lost blocks that does not dip

**The rate of repair comes from the ages of its bytes, and a steward tells the holders what is lost.** The estimate is now steady, but optimistic by a factor of about two.

An operator who watched `status` during a failure saw it estimate 539 s for a repair of 60 s, and saw the count of lost
blocks fall while nothing had come back.

## The estimate

It divided the bytes left by a rate that faded over 2 s. Just after the first fragment that rate is nearly zero, and later
it follows every pause between two passes. The bytes left also fell only when a steward scanned again.

| Option | |
|---|---|
| Fade over a longer time | Not built. The start gets worse, since the average takes longer to rise |
| `status` measures the rate itself, from two polls | Not built. The command would have to wait, and the page keep state |
| Each node reports its bytes of the last 20 s and the sum of their ages | Chosen |

Bytes written at an even rate are on average half as old as the oldest. So the two sums give the time for which repair
has been running, without a common clock, and a few early fragments hardly count. No rate is shown in the first 3 s, nor
for up to 15 s while under 5% is done. Stewards now subtract each task's bytes as it ends.

Measured with 20 real nodes on a busy machine, 48 sessions of 32 MiB, two nodes killed, and `repair --cap 2MB`:

| | Repair took | The first estimates | Later ones rose by at most |
|---|--:|---|--:|
| Before | 61 s | 737, 90, 44, 35 s | 6 s |
| After | 48 s | 21, 21, 21, 20 s | 0 s |
| After, again | 66 s | 40, 38, 37, 38 s | 2 s |

The time of a repair varies with the placement, which the change does not touch. **The estimate is steady but optimistic,**
by a factor of about 2 for most of those runs and more near their ends. Most nodes finish early, and the last few then set
the pace. Estimating from the busiest node would need each steward's backlog for each node, which was not built. When one
node does all the work, every estimate is within a fifth and 2 s of the truth (simulated, in
`tests/core/repair/status_test.cc`).

## Lost blocks

The count was the sum over the stewards. It lacked a session from its steward's death until the next one's first scan, and
a scan that could not find the end of the log counted nothing.

| Option | |
|---|---|
| Show the maximum of the last minute | Not built. `status` keeps no state, and a loss that has ended would linger |
| Write the count to the manifest | Not built. It adds writes to etcd when a failure loads it most |
| The steward tells the holders of the open extent | Chosen |

Each holder reports the count with the session's id, and asks the current steward for a newer one every 2 s until it is
zero. `status` takes the largest for each session. Sessions without a loss cost nothing. The gauge `shardkeep_blocks_lost`
is still the stewards' sum, because Prometheus could merge the holders' counts only with a series for each session.

# Runs on real machines have no coordinator

**Each machine derives the whole plan from a seed, and goes by its clock.** A program that tells hundreds of machines what to do would be a second
distributed system to debug, and would share the faults that it inflicts. The price is that repair cannot be awaited, only given a fixed time, and
that the fault log is the planned one. A cut from outside took 1.4 to 2.8 s among 200 machines, and twice came 12 s late, so look at each failed
machine's ledger after a run.

[The results](scaling-runs.md) have their own page. These runs changed the system in two ways, and rejected a third change.

## Look-ups buried etcd at 200 machines

In the first run at 200, 32 of 126 resumes took 1.6 to 2.1 s to take their session over, for a p99 of 2,398 ms. A client asked three more gateways
every 100 ms, each gateway asked all seven members, and etcd, on one core, answered each question just after it had been given up. Now a client asks
one gateway, and adds no more while that one answers pings, [as in the simulated fleet](fleet.md#etcd-collapsed-twice). At `e65f785` the p99 on 193
machines was 738 to 811 ms. A second run of the old code had not collapsed either (855 ms), so that is evidence and no proof.

## A busy cluster made itself busier

When 400 processes on one machine created 4,000 sessions at once, some creates passed their 30 s. The first guess, that calls timed out in a node's
own queue, was wrong: the lab had only 12 of the 32 cores. But three fifths of the slots that nodes agreed to were thrown away, because fixed waits
took every node for late when all were slow. Two changes:

- A search for nodes waits three times as long as half of its first pings took, up to a second, and so
  does the agreement. On a quiet cluster that is less than the old waits, which remain as floors.
- A client whose gateway is alive but slow tries another for one question a second, and the rest follow
  if that answers. Before, every question did.

The preload alone, on 12 cores, two clusters side by side (`taskset`, `--seed 1 --quick`):

| | took | extents begun | pings | failed agreements | slots thrown away |
|---|---|---|---|---|---|
| before, one run | 29 s | 8,253 | 415,000 | 3,652 | 89,000 |
| the first change, two runs | 24 and 27 s | 7,259 and 7,513 | 248,000 and 259,000 | 26 and 108 | 41,000 |
| both, one run | 22 s | 6,271 | 215,000 | 46 | 30,000 |

## Larger pieces were not taken

At `8ead4d5`, a median session's whole state took 5 to 6 s on 25 machines, where it had taken 2. We blamed the windows, but `e65f785` was slow on
those machines too. Storms cut short to 9 s, seed 1, with a figure for each run:

| | resume p50, ms | resume p99 | whole state p50, s | frames received, thousands | hedges |
|---|---|---|---|---|---|
| `e65f785` | 710, 656 | 1,512, 950 | 5.3, 4.1 | 156, 152 | 3,247, 3,610 |
| `8ead4d5` | 757, 761 | 964, 1,127 | 7.4, 6.0 | 184, 187 | 4,247, 4,796 |
| the same, never giving way, and with no speedometer | 740 | 1,513 | 5.7 | 163 | 4,269 |
| 6 pieces to a window, not 12 | 694 | 848 | 5.1 | 134 | 2,139 |
| 3 pieces | 599, 539 | 773, 764 | 4.8, 3.5 | 89, 77 | 1,348, 979 |

So most of it was the machines, and the time follows the number of frames. But where the links are the limit, three pieces do harm: in simulated
storm.toml the median went from 1.58 to 1.67 times the wire time, and others' worst five seconds from 3.2 to 3.9 times.

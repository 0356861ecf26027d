# Reading: small pieces from whichever holders are quickest

**A reader cuts fragments into rows, and chooses eight holders afresh for each row.** In a storm that took the simulated p99 from 1.8 times
the wire time to 1.24. **A node learns from its callers that it is slow,** and then serves only those who have no other source.

Commit 8a4189a has all three options behind `SHARDKEEP_READ`: asking nine holders for whole fragments, asking eight and a ninth when one
is late, and pieces. These are storm.toml's ratios to wire time, as the mean and the worst of six simulated seeds, and measured with two.

| | simulated p99 | p50 | full state | measured p99 | p50 | extra bytes |
|---|---|---|---|---|---|---|
| k + 1 | 1.75 / 1.98 | 1.92 | 2.35 | 1.71, 1.83 | 2.10, 2.01 | 8.6% |
| whole fragments | 1.80 / 2.02 | 1.87 | 2.28 | 1.28, 1.80 | 2.03, 2.07 | 2.0% |
| **pieces** | 1.24 / 1.38 | 1.59 | 1.20 | 1.13, 1.25 | 1.48, 1.57 | 2.3% |

A window of 400 KiB holds fewer than two whole fragments, so one busy sender stalls the reader. The windows were tuned for pieces, though,
and the losers might do better with larger ones. Three rules for when a piece is late failed:

- *Later than twice the mean plus four deviations.* At the start of a storm the round trip jumps from 1 to
  60 ms, so everything was late at once. The hedge budget went on nothing, and the pieces that really were
  on dead nodes then waited four times as long: one paced read took 1,085 ms. Now a piece must also have
  been overtaken: more has arrived since it left than is still due.
- *Every hedge puts the holder on probation.* 814 probations in one storm, mostly of healthy nodes. Now
  only losing to the hedge does.
- *A late piece frees its place in the window.* Right for a dead holder, wrong for a crawling one that is
  needed: readers buried it until it seemed dead ([bugs.md](../../bugs/testing/bugs.md)). Now a holder with two overdue pieces
  is asked for no more, and repair and bulk streams give it a rest.

## A crawling node

storm-late.toml takes a zone away and slows one node to 10 Mbit, and about 8 calls failed. Each of 150 processes found out for itself that
the node was slow, and its own host's writers sent everything again, so under a tenth of what it sent was still wanted.

| tried, in this order (simulated, seed 2) | the crawler's queue | failed calls |
|---|---|---|
| As it was | 15 s and growing | 18 |
| Callers complain; a node with enough complaints declines pieces unless it is the last resort | 11 s and growing | about as many |
| And nobody has more than two pieces due from such a node, or hedges onto it | 7 s and growing | about as many |
| And a write that nothing overtakes is not late for 3 s | steady at 1 s | 0 |

With all three, 32 seeds have no failed call. A node's own sockets could not tell it, since one slow *caller* looks the same. Three
complaints in a second, and one for fifty pieces, condemned healthy nodes 120 times a minute and raised others' read p99 from 1.04 to 1.85
times the usual, so it takes four, and one for twelve. Filling zones evenly cut the pairs of bulk slots that share one from 3.5 to 2.

About six sessions still cannot do without the crawler, and overbook its link for the whole 30 s. Only a narrower code (6 + 2 in eight
zones, at 1.33 bytes a byte) would avoid that (reasoned).

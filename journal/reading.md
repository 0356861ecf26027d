# Reading: small pieces from whichever holders are quickest

**A reader cuts fragments into rows, and chooses eight holders afresh for each row.** In a storm that took the simulated p99 from 1.8 times the
wire time to 1.24.

**Problem.** In a storm the reader's link is the limit, three racks are silently dead, and every sender's
uplink is full too. Which holders should be asked, for how much, and when is one given up on?

**Options**, all built (8a4189a has them behind `SHARDKEEP_READ`), all under the same windows:

1. *k + 1*: ask nine holders for their whole fragments and use the first eight.
2. *Whole fragments*: ask eight, and a ninth when one is late.
3. *Pieces*: cut the fragments into rows of 16 KiB or more, and choose eight holders afresh for each row.

These are storm.toml's ratios to wire time: simulated as the mean and the worst of six seeds, and measured with two seeds on a busy machine. A third
seed ran while the machine stalled, and gave 2.09, 1.50 and 2.96 for the p99.

| | simulated p99 | p50 | full state | measured p99 | p50 | extra bytes |
|---|---|---|---|---|---|---|
| k + 1 | 1.75 / 1.98 | 1.92 | 2.35 | 1.71, 1.83 | 2.10, 2.01 | 8.6% |
| whole fragments | 1.80 / 2.02 | 1.87 | 2.28 | 1.28, 1.80 | 2.03, 2.07 | 2.0% |
| **pieces** | 1.24 / 1.38 | 1.59 | 1.20 | 1.13, 1.25 | 1.48, 1.57 | 2.3% |

**Chosen: pieces.** A window of 400 KiB holds fewer than two whole fragments, so one busy sender stalls the
reader; in pieces it holds 25, spread over all holders. In fairness to the losers, the windows were tuned
for pieces, and they might do better with larger ones, at the cost that [flow-control](flow-control.md) shows for
a fixed 2 MiB. k + 1 pays up to an eighth of the one resource that is short. On a fast link the pieces grow
to whole fragments by themselves, so the extra messages are paid only where the link is slow.

**When a piece is late.** Three rules failed before the present one.

- *Later than twice the mean plus four deviations.* At the start of a storm the round trip jumps from 1 to
  60 ms, so everything was late at once. The hedge budget went on nothing, and the pieces that really were
  on dead nodes then waited four times as long: one paced read took 1,085 ms. Now a piece must also have
  been overtaken: more has arrived since it left than is still due.
- *Every hedge puts the holder on probation.* 814 probations in one storm, mostly of healthy nodes. Now
  only losing to the hedge does.
- *A late piece frees its place in the window.* Right for a dead holder, wrong for a crawling one that is
  needed: readers buried it until it seemed dead ([bugs.md](bugs.md)). Now a holder with two overdue pieces
  is asked for no more, and repair and bulk streams give it a rest.

**A block that cannot be completed is not fetched at all.** Holders are first asked, with empty requests,
whether they have it. Otherwise the lost blocks of a storm would each cost seven fragments.

**The verdict** on such a block took 3 s every time. With a paused holder that is worse than it looks: the
reads of the pause's last 3 s succeed, slowly, and set everybody's p99 (33x in one run). Silence that the
process has been probing all along, while it heard from others, now counts towards the 3 s.

# Random runs that find L601, L608 and H511

**The problem.** The campaign passed with all three bugs in the code. Its faults end before repair has moved much, most of its nodes know every session, and no owner repeats another's truncation.

**The choice.** A kind of run of its own, `--wear`. To widen the campaign would have made all its seeds dearer. The new runs are random, but their faults were chosen with these three bugs in mind.

| The fix that is taken out (`tests/planted/bugs.cmake`) | Seeds that fail, counted from 1 (simulated) |
|---|---|
| L601: doubts about a copy of the manifest | 6 of 100 |
| L608: a new owner starts as owing parity | 19 of 100 |
| H511: both of its halves | 2 of 200 |
| None | 0 of 200 |

**What failed.** L608 showed in 0 of 80 seeds until repair was given time to trim before the truncation. H511 showed in 0 of 200 until half of the sessions started with lost blocks.

**One false alarm.** Seed 56 asked `ok-to-stop` while a truncation was still in progress, and blamed the yes for a block that this then made critical. No promise covers that block before the truncation returns. The owner now dies first.

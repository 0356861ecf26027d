# The long fault campaigns of 0.1.0

**Simulator**, at e65f785: `build/shardkeep-sim --seeds 100800`, split over twelve machines. No failure in
about 2,250 simulated hours. Of a second batch from seed 1,000,001, 92,400 passed; the range from 1,050,401 to
1,058,800 was stopped after 100 s without a verdict. Seed 1,053,631 was stuck in the model, not in the system;
with that cured the whole range passes. Earlier campaigns found what is in [bugs.md](bugs.md).

Again at 8497e1f from seed 2,000,001, and at 8a731a1 from seed 3,000,001: 100,800 seeds each, and no failure.

At b37a619, two of 100,800 seeds from 4,000,001 failed, both through bugs of the system. With those mended, two of the next 100,800, from 5,000,001,
failed: one through the cure, and one through the referee. All four are in [bugs.md](bugs.md). **After the last change to `src/`**, at 92c0a66, both
ranges and a new one from 6,000,001 pass: 302,400 seeds, and about 7,000 simulated hours. The referee was made stricter once more after that, and 3,000
seeds were run with it. Since each new range has lately found about two failures, more are to be expected.

**An hour on real processes**, at 6c270ed: `tools/lab soak --seed 838565892`, on a machine that was badly
overloaded for much of it. 272 faults and 607,436 calls. No wrong or stale byte, no acknowledged write missing, no
error, and at the end no block lost or degraded. Porcupine gave up on 19 of the 1,134 sessions then, and passes all of them now.

It was not clean. The checker of that commit flagged 14 *lost* answers as within the tolerance. Thirteen came from
faults of the checker that had been found and fixed meanwhile, and today's checker passes them. **One stands,
and is not explained for certain.** A bulk block was seen on slots 1 and 5 to 13. Thirty seconds later slot 13's
copy had been trimmed, slots 0, 8 and 11 failed together, and the block read *lost* until they returned. If repair
had filled slot 0 in between, as the trimming rule requires and as two outages just then would have made it, three
holders had failed and the answer was right. But no inspection fell into that interval. If it had not, a trim took the block to
nine fragments. That record cannot tell the two apart. Newer ones can, since the lab [lists each victim's arena](checker.md).

The trim was then read again for a way to go wrong (two stewards, stale looks, late messages, restarts, moves), and
none was found. Two cases that had no test now have one in `tests/core/repair/freeing_test.cc`. The block was
read correctly again after the two killed nodes had returned, so no data was lost either way.

**Fifteen minutes more**, on the final code: `tools/lab soak --duration 900s --seed 1044005322`. 65 faults, no
violation and no error.

**With the victims' arenas listed**, the hour's seed again, `--duration 300s`: no violation. A run of 1,200 s
was ended at 908 s by [a fault of the lab's](bugs.md); its 146,745 calls, of which 108 were told *lost*, pass the checker.

**A second hour**, at c987221: `tools/lab soak --seed 838565892`, on a busy machine. 272 faults and 594,163
calls. No wrong or stale byte, no error, and at the end no block degraded; 16 bulk blocks were counted as lost.
**The run failed**: its checker flagged 7 *lost* answers as within the tolerance. The victims' arenas show three
failed holders of a bulk record for each, so all were [faults of the checker](bugs.md). Six of the blocks
had been replaced before any look saw them, so there the record is inferred from its neighbours in the log.
The same record passes [the rule that was written afterwards](checker.md#judging-records-not-indexes), which
is weaker evidence than a run that passes a rule written before it.
Porcupine passes 1,133 of the 1,134 sessions. It gives up on `pinned-6` (19,182 calls) even after 150 s, so
that one has the checker's own verdict alone.

One of the seven rests on slow repair. A holder lost power, and 40 s later its slot had a new node but
still not the old fragments; then two more holders were silent. That is beyond the tolerance, but repair should have been
quicker ([why it was not](#the-repair-that-crawled)).

**A third hour**, at 8497e1f, with the same seed on a busy machine. 272 faults and 603,077 calls. No wrong or stale
byte, no acknowledged write missing, no block degraded at the end, and Porcupine passes every session. 63 calls ended as
*unavailable*, all within twenty seconds ([why](#the-calls-that-timed-out)). **It failed too**: today's checker flags 4 *lost* answers,
in two sessions that were deleted before any look saw them. The victims' arenas show three failed holders for the records that
they most likely are, but the record is inferred, and the rule was not loosened again to pass them.

**So none of those hours was clean.** Looks that sample cannot say which record a short-lived version was. The cure is evidence,
not another rule: the victims' listings should carry each fragment's session, index and checksum, and the lab should keep every manifest.
[It now does more than that](checker.md#evidence-in-place-of-inference).

**A fourth hour**, at 37877b6 and the first with that evidence, is void. After 510 s [`tools/setup`](bugs.md), run in a bare tree, sent SIGKILL to
every etcd on the machine, those of other test runs included, and the run was stopped at 730 s. Its 105,519 calls show no violation, and none was told *lost*.

**Hours with the ledger**, all on a busy machine, each run once and judged by the rule of a8fad8d:

| commit | seed | faults | calls | violations | errors | degraded at the end | Porcupine |
|---|---|--:|--:|--:|--:|--:|---|
| bb537fe | 838565892 | 272 | 607,979 | 0 | 0 | 0 | passes |
| 0402365 | 1871203344 | 277 | 618,988 | 0 | 0 | 0 | passes |
| b37a619 | 838565892 | 272 | 608,564 | 0 | 0 | 0 | passes |
| **92c0a66**, the release | 838565892 | 272 | 607,954 | 0 | 0 | 0 | passes |

The last three ended with 15, 6 and 25 bulk blocks lost, beyond the tolerance. The first two began before the rule was fixed. The first still had the old rule, which flagged one answer: it knew of ten holders, of which two were cut off. The ledger
shows that one of them had been corrupted and replaced 43 s earlier, by a slot that was cut off too. So three were out.

**The outside audit**, at 8a731a1: `make audit`, seed 1729643411, one round of all seven scenes on a busy machine.
136,605 calls, and all 20 promises held. It does not measure latency during repair, count the bytes that a
flapping rack costs, or try quotas. An earlier round, at 64fa65d with seed 253602936, had 71,051 calls, and the 16
promises that it then knew held.

Once more at af75c42, which only adds a counter to `src/`: all 20 promises held.

**A second auditor** added five scenes and two promises. At 0402365 the seven old scenes held (seed 1900495846), and two new ones did not:

- `overtaken`: an idle handle whose extent had been rolled could neither read nor write without etcd's majority. That was a bug, fixed in f530562.
- `quota`: without etcd's majority, a tenant at its quota waited out its deadline and was told that too few nodes had answered, where
  the documents said *full*. Here the promise was narrowed, since nobody can then know that no other node has room: the answer stays
  *unavailable*, and now names the cause. The check was replaced to match, was reviewed by someone other than its author, and still failed before that change.

The new checks can fail. `outage` did on 18 racks (18 of 24 sessions stopped writing), `stranded` with 300 takeovers, `quota` with
tokens that had no quota and no end (670 MB against a bound of 121), and `interrupted` when etcd was only restarted, by a session that should have been gone.
That a session which opens shorter is caught is shown only by doctored records.

**After those fixes**, at b37a619: `make audit`, seed 1433513365, one round of all twelve scenes on a busy machine, run once.
141,787 calls, and all 22 promises held. It does not measure latency during repair, the bytes that a flapping rack costs, or the
nodes' memory, and does not aim at a roll that is half done when etcd fails.

**After the last fix**, at 92c0a66, which answers three more failed seeds of the simulator: `make audit`, seed 376607204, one round
of all twelve scenes, run once by someone who wrote none of those changes. 164,533 calls, and all 22 promises held.

## The calls that timed out

The third hour's 63 errors were in two of the forty sessions, and all were timeouts after 30 s, or writes behind one.

- **The faults were within the tolerance:** two nodes came back with old memory while a third lost 5% of its packets. The
  second hour had the same faults, and no error.
- **The machine was starved,** as at no other time of the hour, from 10 s before those faults. From 1,104 to 1,122 s the
  generators made their calls 10 ms late at the median (0.16 ms over the hour), and the median read of all sessions took 5.6 s (7 ms before).
  Those two got about a quarter of what they asked for, or less (a reader's window takes such delays for a queue), and their reads queued for 20 s.
- **Two [bugs](bugs.md#in-the-sessions-code) made errors of that.** 19 were reads of two blocks that were overwritten while they waited, and so
  queued again. 44 were two truncations, whose promotions queued behind the reads one after another, and the writes behind them.

Both are reproduced in the simulator and fixed. Whether those very calls would then have been in time is not known. A client
that gets less than it asks for, for long enough, still times out.

## The repair that crawled

Of the second hour's 40 s, 23 were the grace: one node was silent, and its blocks had a margin of one. It came back empty, and within a
second its slot had a successor. But in the 13 s until the next two holders failed, the whole cluster moved 17 MB for repair, where other
power losses of that hour saw up to 1,041 MB. This session's new holder got none of it. The machine was busy (the median read took 116 ms, and 8 ms
half a minute before), and repair's window took that for a full link. [That is reproduced and mended](repair-pacing.md#on-busy-machines).
At the new least rate, that block would probably still not have been rebuilt within those 13 s.

# The simulator judges answers, not internals

**The simulator keeps, call by call, every order of changes that explains the answers so far.** It looks inside the system only for what answers cannot show.

**Problem.** Spin checks the rules, not the code, and a run of the lab takes a minute and cannot be
repeated. The code needed millions of interleavings that can be replayed, and a judge that does not
believe what the code believes. [docs/testing/simulator.md](../docs/testing/simulator.md) says what came of it.

**The judge.** Three options, reasoned only:

1. Watch the wire and work out which marks are chosen. Exact and cheap, but it is a second copy of the
   protocol, and would share its mistakes.
2. Record the history and search it at the end, as Porcupine does. Independent, but the verdict comes
   long after the cause, and writes in doubt stay open for ever, which makes the search explode.
3. Keep, call by call, every order of changes that explains the answers so far, and put a change into
   an order only when an answer needs it. **Chosen.** There is nearly always just one such order, because
   a handle's list of block sizes is checked after every acknowledgement and sizes are random. The
   workload stops writing to a session with seven changes unsettled, which bounds the rest.

Only what answers cannot show is taken from inside: confirmations of fragments from the wire, and
redundancy and garbage from the arenas.

***Lost* and timeouts need an excuse.** The ledger of racks that were destroyed, or silent towards that
client, errs on the side of excusing. It has still been the most productive check after convergence:
a timeout with no excuse exposed an unbounded patience, and a session wedged on a full cluster.

**The mix.** Most seeds use a narrow code, since a majority of 3 or 5 is cheap to run and easy to split.
Each seed has only some kinds of fault. Planted bugs steered it, twice. A slot that voted under any
incarnation survived 2,000 seeds while nodes were rolled back to old memory one at a time; with many at
once, seed 56 caught it. Ignoring gaps in the log was caught at seed 243, and later by none of 2,000;
with a fault that hides one extent's headers, 5 of the first 444 seeds catch it.

**A gap needs an excuse too.** The comparison of a handle with the model passes over blocks behind a gap, and the workload
never reuses a name there. So the campaign missed a resume that counted as listed too early, although it ran into that
now and then. A listed handle may now have a gap only if more racks are out than a bulk block outlives. With that bug planted, 5
of the first 982 seeds fail.

**Cost**, measured on a machine that others kept busy. `shardkeep-sim --seeds 30000 --jobs 11` took
275 s, or 0.1 core-seconds a seed, for 661 simulated hours and 1.2 billion events. So 100,000 seeds
should take about 7 minutes on 24 cores (reasoned). Under AddressSanitizer 400 seeds took 23 s on 12
cores, and found nothing. The profile is flat, with about a fifth in `malloc` and `free`.

**What it found** is in [bugs.md](bugs.md). None of it was a wrong byte or a lost write: the register
and the roll, which Spin had checked, held from the first run. The bugs were at the edges that the
model leaves out: full nodes, compaction, timers after a pause, and gaps. The rarest took 50,000 seeds.

**Where the judge was wrong**, and was changed instead of the system:

- It held that a block stays critical inside the window after `demote`. The API now says that it does not.
- It counted only a slot's holder, although readers also use its incoming node. It now counts both,
  in distinct slots and racks, and also requires every move to end unless a block is lost.
- It wanted an owner's stream to include a block that another handle had seen, but whose write had
  not been acknowledged yet. The API promises only the acknowledged ones.
- It wanted all of a block's fragments back although one slot named two dead nodes, either of which
  might bring a lost block back. Repair keeps such a slot, and other blocks of the extent can stay a
  fragment short until the lost one is overwritten. Giving the slot up could lose acknowledged data.
  This one was taken back: repair has since learned to give such a slot up when readable blocks need it,
  and 3,000 seeds pass with the check as strict as it was.

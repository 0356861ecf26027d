# Model checking the protocol

**Spin confirms the takeover, the roll and the token. It found a flaw in the rule for trimming, and one in recovery.** Many small searches, each aimed at one
race, proved far cheaper than one large one.

**The problem.** The implementation takes shortcuts that the rules, as first written, did not allow: a
read is confirmed by sending the mark again, one slot's vote can fence an owner, a steward closes in its
write-back round, an empty extent is dropped as it is sealed. And the clean-stop token and the freeing of
fragments had only been argued by hand. `spec/README.md` says what is modelled.

The trimming rule did not. It said: free slot j's fragment if n lower slots were just confirmed to hold
the record and nobody has listed slot j since. Spin's counterexample: slot 0 is moved to a new node, which
then fails. One steward counts slots 1 and 2, finds the record whole, and rests. Another, on the old
manifest, counts the retired holder of slot 0, which has not been collected yet, and frees slot 2. The
record is now short, and nobody knows. The cure is a linearizable read of the manifest between confirming
and freeing. Three more gaps were suspected while writing the model, and Spin confirmed them as planted
bugs: listing slot j in the same round as the lower slots; skipping a copy because *any* n slots hold the
record; and a second swap that compares only the incoming node.

## Making it small enough

The first model, with every round able to fail and to go on past its majority, finished none of four
casts of two or three processes in 60 s. In the order tried:

| change | owner and resumer, both writing, one roll |
|---|---|
| keep slots sorted; stop a round at its majority; leave out rounds of promises that fail | over 15 million states, unfinished after 25 s |
| forget the first extent once everyone has left it; bound the takeovers in all to 2 | 3.5 million, 6 s |

Only the bound on takeovers gives up behaviour. The others rest on arguments, given beside them in
`register.pml`: slots are interchangeable, and a promise that leads nowhere only causes refusals, which
a round may meet anyway. Many small casts, each aimed at one race, proved far cheaper than one large one.

A wrong guess: the planted bug "a closed mark confirms a read" was first not caught, because it read
before the seal, where it is harmless. It has to read after its swap has landed.

## Figures

`spec/check.py`, 8 at a time on a busy 32-core machine: 18 searches with 27.7 million states in all, and 30
planted bugs, all caught, in 35 s (3 CPU-minutes). `spec/check.py --large`:

| search | states | seconds |
|---|---|---|
| five slots | 23,180,661 | 140 |
| three extents | 4,532,524 | 35 |
| three ballots, and a late mark | 53,844,586 | 203 |
| two resumers and a steward | 20,429,266 | 75 |
| a reader, a resumer and a roll | 69,525,578 | 313 |
| two trims and a move | 3,025,176 | 32 |

Two wider searches were stopped after 20 minutes, at 8 and 11 GB, with no verdict: five slots with an
owner that also rolls, and three extents with three takeovers and a resumer that also rolls.

## Following a steward

The code ran ahead of the model once. An owner that finds its extent sealed starts at ballot 0 in the open
one, if that names it (R7), where the model made it take a ballot. The model now allows both, and every
quick search still holds. Three searches aim at it: with a resumer (2,494,038 states), over two stewards'
rolls (1,311,002), and with a reader and a late mark (6,081,089, `--large`). Both conditions are needed:
Spin catches an owner that follows into another's extent, and one that starts again in its own.
A fourth search, of two stewards' rolls and a resumer at once, was stopped after 17 minutes, at 6 GB, with
no verdict.

## Recovery and publishing

Two more rules had been added to the code without a model: `recover`, and the comparison of registrations when an extent
is published ([stale-extents](stale-extents.md)). Each got a small model of its own, because `session.pml` has one successor
for each extent and no revisions, and is already near the limit of a quick search.

The condition for publishing holds (230,361 states). `recover` did not. If a slot remembered a closed mark, it closed the
other successors of the manifest that it had read *at its start*. Meanwhile a steward could reserve another and roll into
it, and the old extent could lose its majority, with only a mark that was never chosen left on it. The old owner then went
on writing after a resume. The code now reads the manifest again after the loss, and that holds (602,297 states). A
recovery with force is not modelled, since it promises nothing about an owner that still runs.

The model gave the recovery a successor of its own, which the code did not always have ([rolls](rolls.md#recovery)). Its
manifest is now full with two reservations, and it also asserts that the owner writes in no successor that follows missing
writes. It finds the old behaviour as a planted bug. The new one holds, also with two recoveries at once.

A second steward now lets two closed marks of different lengths name one successor, and the model asserts that a recovered
session has no hole. It finds the hole if the recovery ignores the successor's entrance, and also if it follows into a
successor that is still empty. The rule as built holds (3,038,726 states).

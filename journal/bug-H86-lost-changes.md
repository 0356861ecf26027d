# H86: a change that was lost at several gateways waited 15 s for each (open)

**How it showed.** The simulator's campaign found it with seed 7620193, which fails on `72866c4b` and `f2bcf80c`. A refresh timed out after all faults had
healed. No answer was wrong.

**The cause.** An owner that was finishing a deletion had three attempts out, and all three were lost without notice. Their gateways then answered pings
again. A client waits 15 s for such a gateway, times the number of attempts that are out, so that a slow etcd gets ever fewer copies of a change. That
made 45 s, and could make 120 s. Every call on the handle waited as long.

**Tests.** `LostChanges.AreSentAgainInTimeAfterThreeGatewaysWereSilent` is expected to fail. Its control loses one attempt.

**A suggested fix,** which came too late for this release. In `HedgedRequest::needs_another`, mark each attempt whose gateway has seemed gone. For a change,
multiply the 15 s only by the unmarked attempts, or by one if there are none. The waits then still grow for a slow etcd. In a trial, the test and the seed
passed, and so did the scenarios and 2,300 seeds of the campaign. It was not tried on a fleet, on real processes or with the planted bugs.

**The cost.** None, since nothing is fixed.

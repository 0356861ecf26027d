# H86: a change that was lost at several gateways waited 15 s for each

**How it showed.** The simulator's campaign found it with seed 7620193, which fails on `72866c4b` and `f2bcf80c`. A refresh timed out after all faults had
healed. No answer was wrong.

**The cause.** An owner that was finishing a deletion had three attempts out, and all three were lost without notice. Their gateways then answered pings
again. A client waits 15 s for such a gateway, times the number of attempts that are out, so that a slow etcd gets ever fewer copies of a change. That
made 45 s, and could make 120 s. Every call on the handle waited as long.

**The fix.** For a change, an attempt whose gateway has seemed gone no longer adds to the wait, which is then 15 s. The attempt stays out, so its answer
still counts. This is safe because only the time of a resend changes, and a change may reach any number of gateways anyway. Look-ups wait as before.

**What remains.** Gateways that never fall silent still get 15 s, then 30 s and so on, because the client cannot tell a lost request from a slow etcd there.

**Tests.** `LostChanges.AreSentAgainInTimeAfterThreeGatewaysWereSilent` fails without the fix, and so does the seed. Both pass with it. One control loses a single
attempt, and the other shows that the waits still grow if no gateway falls silent.

**The cost** (reasoned). If etcd is slow and gateways also fall silent for a while, a change may be sent again after 15 s where it waited longer.

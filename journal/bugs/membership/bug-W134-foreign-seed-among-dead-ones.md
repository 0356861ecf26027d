# W134: one foreign seed could decide if nearly all seeds were dead

**How it showed.** With three live seeds of its own cluster and one of another, `status` showed the other cluster in 2 of 40 calls beside 60 dead seeds, and in 14 of 40
beside 150. A new client said *not found*. With 32 dead seeds or fewer, neither happened. The independent audit found it, on `4328405`.

**The cause.** The first reply counts as a vote ([H131](../network/bug-H131-silent-first-seeds.md)). The poll asked at most 32 seeds, so that vote could be the only one.
Shuffling the seeds only made it rarer.

**The fix.** Once the poll has a vote, it takes a narrow lead only after it has asked every seed. It replaces a seed that refuses at once, and gives up on
silent ones after half a second, 128 at a time. A clear lead still ends it, and it is unchanged for lists of up to 32.

**The attempt that failed** doubled the number of seeds every 100 ms, and kept all pings out. With 1,200 silent seeds, a client then ran out of its 1,024 descriptors.

**Tests.** `test_a_foreign_seed_is_outvoted_although_nearly_all_seeds_are_dead`, `test_a_foreign_seed_is_outvoted_although_nearly_all_seeds_are_silent`, `test_polling_a_long_list_*` and `TwoClusters.AForeignSeedIsOutvoted*`.

**The cost** (reasoned). If fewer than three of a long list answer, a new client dials all of them, and waits half a second more for every 128 that are silent.

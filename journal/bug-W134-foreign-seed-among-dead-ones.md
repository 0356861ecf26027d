# W134: one foreign seed can decide if nearly all seeds are dead (open)

**How it shows.** With three live seeds of its own cluster and one of another, `status` showed the other cluster in 2 of 40 calls beside 60 dead seeds, and in 14 of 40
beside 150. With 32 dead seeds or fewer, it never did. The independent audit found it, on `4328405`.

**The cause.** Since [H131](bug-H131-silent-first-seeds.md), a command counts its first reply as a vote, as the library does. The poll asks at most 32 seeds, so that vote may be the only one.

**What failed, and what is left to try.** Shuffling the seeds only made it rarer. The poll could go on to further seeds in the place of those that have failed.

**Tests.** `test_nor_if_nearly_all_seeds_are_dead` is expected to fail.

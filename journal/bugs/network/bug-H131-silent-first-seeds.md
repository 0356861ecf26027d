# H131: no operator's command worked while the first six seeds were silent

**How it showed.** With seeds that were listed rack by rack, one rack of six nodes was frozen. `status`, `drain`, `forget` and `repair` then failed,
and said that the seeds should be mended. The independent audit found it, on `69e8d8b`.

**The cause.** The poll that finds the seeds' cluster ([L6](../membership/bug-L6-mistyped-cluster.md)) asks six seeds, and more only once it has a vote. The library
counts every reply as a vote. The commands had a reply from another seed, and kept it from the poll.

**The fix.** They count it too. Further testing found that this reply then decided alone if the first 32 seeds were dead, even if it came from another
cluster. So a longer list is shuffled, as the library does.

**Tests.** `test_commands_work_while_the_first_seeds_are_silent` and `test_a_foreign_seed_is_outvoted_*`.

**The cost.** None.

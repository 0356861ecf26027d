# W225: a command could go to the cluster with fewer seeds

**How it showed.** Of 20 seeds, the first ten are the cluster's own, six belong to another and four are dead. The other cluster answered 17 of 200 calls of `status`,
and none on `3f380b0`. Independent testing found it on real processes.

**The cause** was the fix of [W194](bug-W194-command-taken-by-a-stray.md). A command had the replies of all seeds, but gave them to the poll one by one in a shuffled order.
The poll ends at the first lead of three.

**The fix.** If three or more seeds have voted, a cluster with most of those votes is taken without a poll. No release had the bug.

**Tests.** `test_a_command_follows_most_of_the_seeds_that_answer` fails without the fix, nearly always. In its control no seed is dead.

**The cost.** None.

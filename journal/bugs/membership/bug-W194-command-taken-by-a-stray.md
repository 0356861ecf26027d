# W194: a stray founder answered and took commands

**How it showed.** One seed had founded a cluster by mistake. If the real cluster's seeds were dead, or frozen for 5 s, or tied with another cluster's,
`status` said that no session is stored, and `repair --pause` succeeded in the stray's cluster. `SHARDKEEP_CLUSTER` did not prevent it. Independent
testing found it on real processes, on `aaa91a4`. The reproduction showed a second way: six foreign seeds outvoted 14 if they were listed first.

**The cause.** A command took an undecided poll for a cluster that is being set up, and then believed its first reply.
[W165](bug-W165-stray-founder-behind-silent-seeds.md) had only removed one reason for such a poll. Unlike the library, a command also polled up to 32 seeds in their given order.

**The fix.** A command counts the replies of all seeds, and takes the cluster that has most of them. Failing that, it waits for a vote until its timeout, and
then polls the shuffled seeds as the library does. A cluster without enough racks answers only if it has most of the seeds, no seed has a vote, and no name was given.

**What stays as in the library.** If no cluster has most of the seeds, a lead of three decides. A command that hears only an established foreign cluster follows it, unless a name was given.

**Tests.** `test_commands_among_strays.py`.

**The cost** (reasoned). If no cluster has most of the seeds and one is silent, a command takes up to half a second longer. A new cluster of which no more than half of the
seeds are running looks just like a stray beside a dead cluster, so commands are *unavailable* there, after their whole timeout if a seed is silent.
So they are if `SHARDKEEP_CLUSTER` is set, because such a cluster's replies do not give its name. The message says how to see it.

# H141: restarts during an outage of etcd delay a client by 5 s

**Its cause [was removed](../../decisions/verdicts/gone.md).** But since [L461](bug-L461-forgotten-nodes-admit-each-other.md), a node that restarts waits for etcd's majority by design,
so this client now waits until that is back. What follows is how things stood before both.

**How it shows.** All members of etcd are down, and nodes restart one at a time. Once that has been most of a session's nodes, the owner's next write waits 5 s, so one with a
shorter timeout is *in doubt*. It happens once in a process, and nothing is lost. Independent testing found it on real processes, on `91c40b6`, with an owner that wrote all the time.

**The cause** is the fix of [L131](../verdicts/bug-L131-owner-after-a-forced-recovery.md), for which every start counts as an absence, however short. That fix stays, because L131 lost acknowledged writes.

**What was tried.** A process began to ask etcd as soon as half of a majority said that they were away, so that its 5 s had passed by the time that all said so.
That spared a busy owner the wait, but it lost writes ([L205](../verdicts/bug-L205-patience-used-up-ahead.md)) and was undone.

In the simulator, a node remembered when it last ran, and did not count a restart of under 3 s. That cured the idle owner, but brought L131 back.
A node that starts without etcd knows no members, so it cannot notice that it is cut off. After a forced recovery it then acknowledged the old owner's write
(`ReturningSlots.ThatRestartedJustAsTheyWereCutOff*`). A shorter wait was run too: at 1 s, a handle believed stale votes before it had found a gateway that worked.
Other nodes could tell one that restarts that they never missed it. That would be a new part of the gossip protocol, and was not built.

**Tests.** `ReturningSlots.ThatRestartInTurn*`, with a busy owner, and `ReturningSlots.ThatOnlyRestarted*`, with an idle one, are expected to fail.

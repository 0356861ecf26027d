# L461: forgotten nodes that remember only each other vote again

**Closed.** Only etcd admits a node that has started ([R8](../../../docs/internals/protocol.md#r8)).

**How it showed.** Once under a full load, `test_forgotten_nodes_that_start_again_serve_no_old_handle[at_once-rm]` saw an old handle
served after its session was deleted.

**The cause.** Three nodes were the whole cluster. Three more joined, and the first three died within the second
that they took to write down their peers. They were forgotten, and started again while etcd was frozen. A node voted without etcd if every
member that it remembered agreed, so they admitted each other. From within, this looks exactly like a restart of all nodes while etcd is down.
It happened every time once the test had the others join while the old ones were off.

**The first plan was not enough.** It was to delete that rule, and keep the word of voting members in most racks. But `forget` needs only etcd and
one node, since it must work when most racks are dead. So most racks can run on behind a partition, miss both the hail and the news, and vouch for forgotten
nodes that start beside them. In the simulator, with 17 of 32 racks doing so, an old owner's write was acknowledged by 14 forgotten nodes. The
model had passed because it assumed that most members get each hail, which the code never waited for.

| Option (reasoned, except the first and the last) | Result |
|---|---|
| Keep the word of voting members | Loses writes, as above |
| Write the note sooner | The others may join while the old ones are off |
| `forget` waits until most racks have stored the hail | Nothing could be forgotten after the loss of most racks, which is when it is needed. A machine that takes a name or an address hails nobody |
| A node that was off for less than a forget's 3 s admits itself | It rests on clocks, and an address can be taken sooner. A like rule [brought L131 back](bug-H141-restarts-without-etcd.md) |
| A read from one member of etcd | That member may have missed the forget too |
| Only etcd's majority admits | **Chosen.** The fact is read where it is decided |

**The price** is that a node which restarts while etcd has no majority is out until that is back. A rolling restart during such an outage therefore stops
sessions, which is a longer wait than [H141](bug-H141-restarts-without-etcd.md) was, and which [gone](../../decisions/verdicts/gone.md) had refused to pay. It costs time and no right answer.
In the simulator an owner spares three restarted nodes of 14 with appends under 100 ms, and a write that waits for all of them ends within 5 s of etcd's return.

To keep tools from walking into that, a node that waits answers no survey of safety. Stewards count it as up, with its old incarnation,
so they would find it safe to stop the next one.

**Tests.** `ForgottenNodesThatKnowNoOthers.DoNotAdmitEachOther`, `ForgottenNodesBehindAPartition.*` and the case `before_the_others_join` of the test above
all failed before the fix. `spec/gone.pml` has both deleted rules as planted bugs. `NodesThatWaitForEtcd.HoldUpARollingRestart` covers the survey.

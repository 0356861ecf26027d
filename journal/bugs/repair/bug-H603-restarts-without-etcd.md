# H603: restarts in turn stop sessions while etcd has no majority

**Open.** An independent test of the real programs, by a model, found it in `7c022a74`. It is the price of [L461](../membership/bug-L461-forgotten-nodes-admit-each-other.md).

**How it shows.** etcd has lost its majority, and four of 14 nodes restart one at a time. They stay out, so critical appends fail until etcd is back.

**Why no cure is safe.** Take the nodes and the members of etcd that the restarted node can reach. Let them all be on one side of a partition, with etcd's majority and one other node on the far side.
In one run nothing happens there. In another, the operator forgets the node while it is off, which is allowed. The near side sees exactly the same in both. So whatever lets the node take part in the first run does so in the second,
where it will erase all that it has taken. To tell the runs apart, `forget` would have to wait for the near side, or for a time. These ways were reasoned through, beyond those of L461, and none was built:

| Way | Why it fails |
|---|---|
| The node takes fragments, but does not vote. Ten voters would do for this story | In the second run, a critical write is acknowledged with seven fragments that last, and needs eight |
| A majority of the session's other voters admit it | That rules out a recovery, but not the erasure. They may all have missed the forget |
| `forget` waits for every member of etcd, so that any one can admit | Nothing could be forgotten once a rack with such a member is dead. A machine that takes a name would have to wait too |
| A lease from etcd, which a forget waits out | It must outlast etcd's outage. Every recovery would wait as long, and safety would rest on clocks (R14) |
| A forgotten node keeps its fragments | *Lost* would no longer be final (R11), and from the seventh restart on the votes are needed too |

`ok-to-stop` and `/readyz` refuse the second restart, so it takes crashes, or a tool that asks neither.

**Test.** `test_a_session_goes_on_while_processes_restart_one_at_a_time` is expected to fail.

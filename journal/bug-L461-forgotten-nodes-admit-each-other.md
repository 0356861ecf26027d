# L461: forgotten nodes that remember only each other vote again

**How it showed.** Once under a full load, `test_forgotten_nodes_that_start_again_serve_no_old_handle[at_once-rm]` saw an old handle
served after its session was deleted.

**The cause,** from reading the code. Three nodes were the whole cluster. Three more joined, and the first three died within the second
that they take to write down their peers. They were forgotten, and started again while etcd was frozen. A node votes without etcd if every
member that it remembers agrees, so they admitted each other. Writing the note sooner would only narrow this, since the others may join
while the old ones are off.

**Why it is open.** From within, this looks exactly like a restart of all nodes while etcd is down, through which sessions go on. That rule infers
what it cannot observe. The cure is to delete it, with the note `peers`, so that a node is admitted only by etcd or by members that vote. Sessions
then wait for etcd's majority after most nodes have restarted. That costs time and no right answer, but it changes a guarantee, the simulator's oracle,
and the tests of restarts without etcd. It has not been tried.

**Tests.** The case `at_once` may fail in just this way. Two controls wait until the notes name the new nodes, and must pass.

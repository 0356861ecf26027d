# W51: a stale read of etcd made a create say *exists*

**How it showed.** With the emulated stale reads of [W16](bug-W16-stale-not-found.md), the creation of a session that had been deleted failed
as *exists*. Independent testing of the clients suspected it.

**The cause.** W16's fix made a gateway prove *not found*, but it still believed a linearizable read that showed a session.

**The fix.** Before a gateway says that the name is taken, it reads the manifest through etcd's log. If the session has gone, the creation goes on.
A creation that loses a race reads the name's tombstone in the same way.

**Tests.** `StaleEtcd.DoesNotMakeACreateSayThatADeletedSessionExists`, and its control with a full etcd.

**The cost** (reasoned). A creation that fails as *exists* takes one more round trip to etcd, and is an entry in its log. One that succeeds costs the same as before.

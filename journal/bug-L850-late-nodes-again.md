# L850 and W851: a rollback still misjudges late nodes and kept sessions (open)

**Found by** an independent test of the fixes of [L848](bug-L848-rm-lost-and-late-nodes.md) and [L724](bug-L724-rollback-amid-an-upgrade.md), by a model. No fix has been tried.

| How it shows | Cause |
|---|---|
| In a second epoch, a session on late nodes is *lost* | The nodes have replaced their roster with the snapshot's |
| The same in the first, if the members that saw the joins have rebooted | One that was down vouches with its stale roster |
| The program of 0.3.0 calls it *lost*, and any `rm` deletes it at once | Only the client looks at the manifest's note |
| A later session is called kept, although most of its holders have rebooted | The command asks whether the nodes spare, and not what they have |

The roster has now failed twice, so it should go. A session that no member has would then be *lost* only once the operator says so.

**Tests.** `test_late_nodes.py` and `test_kept_sessions.py` are expected to fail. The third row has no test here.

## Later attempts, which were not kept

**L850.** The roster was removed, so that only `--without-newer-nodes` made a vanished session *lost*. Until then its open extent stayed out of the epoch, which 0.3.0 understands too.
That held in an independent test, by a model, of second rollbacks, reboots and 0.3.0's commands. But every session that had been deleted since the snapshot was then *lost for now*,
so `rm --lost` and `put --replace` failed on it. A snapshot taken during a replacement also had to wait for that flag.

**W851.** A check of each later session's fragments still called 12 and 17 of 200 destroyed sessions kept, after the cluster had grown from three racks to six. It took the width of
the code from the racks in the restored etcd.

# Identity is given

**Only `shardkeep found` creates a cluster. A new node must be given its id, and seeds carry it.** This closes
[L65](../../bugs/membership/bug-L65-move-or-mistake.md), and replaces the fixes of [L6](../../bugs/membership/bug-L6-mistyped-cluster.md), [H40](../../bugs/membership/bug-H40-clients-of-a-lost-cluster.md) and
[L69](../../bugs/rollback/bug-L69-restore-undoes-a-move.md). The rule is [R15](../../../docs/internals/protocol.md#r15).

**The problem.** A node that found no cluster founded one, so a mistake and a first start looked alike. Everything after that was inference:

| It guessed | From | Its own bugs |
|---|---|---|
| whether a cluster was founded by mistake | whether it had ever had enough racks, or a session | W165, W194, W225, and three in the fix of L6 |
| whether a new machine belongs elsewhere | its name and address in every other cluster of the etcd | L65, L69 |
| whether a new cluster is an old one's heir | digests of member lists, and the racks of those who were missing | H40, and four wrong answers in its first fix |

All three are gone. The founding is one compare-and-swap that no node takes part in, so it has no model. A command's choice among bare seeds is now one count of all replies, without a second poll.

**The options** were weighed by reasoning. None of those that lost was built.

| Option | Why not |
|---|---|
| An explicit founding, but a new node needs only the name | It stops stray founders, and no rig would have needed an id. But most clusters have the default name, so a wrong `etcd` still joins another cluster, which is L65 |
| An optional `cluster_id` | The default would stay wrong |
| A node's flag that founds | It stays in the file from which new machines are made. With an id, a wrong `etcd` then makes a twin of the real cluster |
| A new id after etcd was lost, which clients follow | That needs the third guess, and the id is now in every node's and client's settings |
| `found` prints the id of a cluster that exists, and succeeds | Whoever forgets `--cluster` for a second cluster in one etcd would add its machines to the first |
| No bare seeds | Every application's settings would have to change. They keep their vote, and only commands that can destroy data refuse them. So does `ok-to-stop`, since racks have the same names in many clusters, and its yes is followed by a reboot |
| The chart derives the id from the release's name | Two Kubernetes clusters with the same release would have the same id |

H40's entry rejected founding under the old id, because one node with a wrong `etcd` could then pass for the real cluster. That was true while
nodes founded. Now it takes an operator's command, and to the nodes it is a restore from an empty snapshot.

**Settings that counted only for the founder.** `tolerance`, `max_k` and `critical_parity` were silently ignored on every other node. They are
now flags of `found`. A node still takes them, since existing files have them, and raises an alarm if they are not the cluster's. Refusing to start lost,
because an upgrade would then stop nodes whose file had been wrong for months. Of the other settings, `name`, `rack`, `cluster` and `memory` refuse a change, and the rest apply at each start.

**What it costs** (reasoned). One more command and one more setting. A client with the id sends no poll, which saves up to six pings and, beside silent seeds, half a second.
The lab cannot start a build from before this change.

**Tests.** `ReinstalledByMistake.*`, `TwoClusters.*`, `EtcdWithoutASnapshot.*`, `MoveToAnotherEtcd.*`, `tests/cli/test_found.py` and `test_commands_among_strays.py`.

**Tests that had passed by luck.** Founding by command shifts every simulated seed, and five tests then failed. With 20 other seeds, the code before the change failed `LateSeal.*` 13 times,
the goodput with a long queue 12 times, `Blame.ThreeDeadRacks*` 8 times and the truncation beside queued reads twice (all simulated). The first now forces the placement that it needs. The second is H70, and is marked so.
In the third, the node that stands for a frozen one kept running, and rightly blamed itself. It is now paused too. My first guess, that a seed which is also a holder counts as two
witnesses, was wrong.

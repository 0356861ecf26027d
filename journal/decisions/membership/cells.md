# Cells behind one client

**This is a design, and none of it is built or model-checked.** [Seven members of etcd](../../runs/seven-members.md) did not carry 5,000 creations and deletions a second beside a million sessions.
A site that needs that pace with slack may have to spread its manifests over several etcds. The design is four *cells*, in which a fork's manifest lies in its parent's cell, and only its name lies elsewhere.

## The problem

Every member of etcd applies every change on one thread, so more members and more cores do not help. Groups have already taken away the cost of a proposal, and what is left is the cost of each key.
Today an operator can run several clusters and choose one by a hash of the name. But a fork must be in its parent's cluster, and its name hashes to any.

Four things tie a fork to its parent's etcd: the transaction that creates it compares the parent's tombstone and writes a key beside the snapshot (F3), a lookup returns all ancestors from one state (F5),
the parent's steward reads those keys before it frees, and a rollback spares both together (F7).

## The design

**A cell is today's cluster,** with its own id, members, etcd and repair. Each rack gives every cell a quarter of its nodes, so each has all 200 racks and keeps the code and the chance of loss.
Nodes never talk to another cell, except for the one check below.

**A name has a home.** It is hashed to one of 1,024 buckets, and the seeds say which cell has which buckets. Each cell stores its own buckets, and refuses other names, so a client with wrong seeds cannot create a name twice.
Anything that is not a fork lives in its home, with every rule as it is. A draft hashes by its public name.

**A fork whose home is another cell gets a *forward* there.** That is a value under its name, with the cell and the id of its manifest. It has no extents. The fork is stored under a draft's name today, so only the link moves:

| Step | In | One transaction |
|--:|---|---|
| 1 | The parent's cell | Creates the fork as today (F3), as *unnamed*, and without a link |
| 2 | The home | Writes the forward, if the name is free and its tombstone is older than a revision that step 1 has stored |
| 3 | The parent's cell | Marks the fork as named. Whoever follows the forward may do this |

Step 2 decides. Say that the caller dies after step 1. After a minute the fork's steward writes the name's tombstone in the home, so that no late step 2 can succeed, and reads the name in that same transaction.
It then takes step 3 or removes the fork. Without an answer it keeps the fork, so an outage costs only memory.

A deletion or an expiry happens in the parent's cell, by F4, and the forward is removed afterwards. A forward to a manifest that is proven gone or retired counts as a free name, and a create swaps it out.
Ids never recur, so a stale forward leads to *not found*, and never to another session.

| | In a site of cells |
|---|---|
| A resume of such a fork | One more lookup. It needs a member of each of the two etcds, and so fails in the outage of either |
| `ls`, `du`, `status`, `ok-to-stop` | The client asks all cells, and merges. A rack may stop only if all agree |
| Quotas | Each cell gets a share |
| A rollback of the home's etcd | Forwards since the backup are missing. `accept-restore` must ask the other cells for the forks that they have named there, before it frees any name |
| A rollback of the parent's etcd | Forwards lead to forks that the nodes are sparing (F7). They must count as taken until the operator's word |
| More cells | Buckets move by export and import, with each family of forks whole |

## The options (all reasoned)

| Option | Why it lost |
|---|---|
| A part of the name chooses the cell, and a fork must share that part | It needs no forward and no new rule, so it is the right first step. But it refuses forks that work today, and programs such as the saver for LangGraph do not choose their names |
| Ask every cell for a name that its home lacks | Every miss and every create would load all etcds, which is the load to be divided |
| A fork in its own home, with a lease on the snapshot | F3, F5 and F7 would each need a protocol across two etcds, and a wrong one frees a fork's blocks. A wrong forward loses only a name |
| One cluster over several etcds | Every swap compares the roster, and a rollback is noticed by one revision |

**Two cheaper things come first,** because the run's limit was its slowest member: nodes that leave a member which lags, and members on cores that nobody else uses. Together they may be enough for this target, and neither has been tried.

## The price

Four cells need 28 members of etcd. Each then has 250,000 sessions and 1,250 pairs a second, which is half of the pace at which the run's calls failed.
A family of forks stays in one cell however large it grows, so a single base with most of a site's sessions is not divided at all.

Before any code, `spec/` needs a model of the three steps with a dead caller, late swaps and a rollback of either etcd.

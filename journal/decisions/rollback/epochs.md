# After a restore of etcd

**Outcome.** No vote outlives a restore. The operator's one command begins a new epoch, every node starts a new incarnation without
restarting, and each session is retraced and then recovered in the ordinary way
([the rule](../../../docs/internals/recovery.md#after-a-rollback-of-etcd)). The retracing that is described here, which followed marks from node to node,
has since been replaced by [a census](census.md).

## The problem

Release 0.2.0 kept its votes over a restore, and tried to find out what the snapshot had forgotten. That took a survey of all nodes,
withheld votes, doubts about closed marks, notes of forced changes in the nodes' folders, and a copy of the member list on every node.
Each piece mended a hole in the one before: [L20](../../bugs/rollback/bug-L20-restore-undoes-a-recovery.md), [L66](../../bugs/rollback/bug-L66-restore-undoes-a-deletion.md),
[L67](../../bugs/rollback/bug-L67-forgotten-members-after-a-restore.md), [L68](../../bugs/rollback/bug-L68-stale-note-of-a-deletion.md), [L110](../../bugs/rollback/bug-L110-what-a-survey-missed.md),
[L111](../../bugs/operating/bug-L111-votes-under-an-alarm.md), [T103](../../bugs/operating/bug-T103-withheld-vote.md), [W81](../../bugs/rollback/bug-W81-roll-beside-an-alarm.md),
[H132](../../bugs/verdicts/bug-H132-write-beside-withheld-votes.md) and [H155](../../bugs/verdicts/bug-H155-no-verdict-beside-a-stub.md).
[L31](../../bugs/rollback/bug-L31-late-nodes-after-a-restore.md) then proved that no such evidence is enough: two histories leave the same bytes on every
node that is up. One promise had to go, and it is that an intact session opens as if nothing had happened.

## Options

These were reasoned, except where a test is named.

| Question | Chosen | Lost, and why |
|---|---|---|
| Who says that the restore is final? | A command writes the epoch into etcd | `trust_catalog` on each node, with a new incarnation at that start. This one line passed L31's tests. But the flag, left in a file, would end a node's votes at every restart. It also takes two restarts of each node, and leaves the sessions *lost* until somebody recovers them |
| Where is the epoch kept? | After the cluster's id, which every transaction reads | A key of its own adds a read to every transaction |
| What is its number? | The time in seconds, or more than the last, with random low bits | A counter repeats itself, because the snapshot forgets it too. A random number cannot tell a later epoch from a restored earlier one |
| What keeps applications and eviction off a session? | Its manifest cannot be read in a later epoch | One flag for the cluster would keep all sessions waiting for the nodes of any one |
| How does the recovery get past that? | The retracing makes the manifest readable, and marks it as awaiting its recovery | A flag in the recovery's requests would have had to pass through every call of the client, and `rm` and `salvage` would not work meanwhile |
| What does a node with the alarm do? | It counts as switched off | If it stays up and withholds its votes, every counter of votes needs to know (L111, T103, H132). If it gives its votes up at once, a new machine that has noticed nothing tells applications *lost* |
| Whom does the retracing wait for? | Every node that the manifest names, unless it is forgotten | All but t would spare the operator some `forget`s. But a silent node may have the only note of a drop, and the recovery waits for it anyway |

**Forgotten rolls are followed.** A closed mark has all of its successor's slots, so the retracing can walk the whole chain. In 0.2.0 a session
that had rolled since the snapshot lost what came after the roll. `RollbackAfterRolls.FollowsEveryRollThatItHasUndone` gets all eleven blocks back over five rolls.
A tenant can write any mark, so a slot testifies only about holdings of the same session.

**The chain ends at an extent that has been freed.** Its successors are still on their nodes, but only etcd and that extent's marks had their codes
and slots. Asking every node about every session would be 240 million requests for the customer, and would still not give the code. Nor are slots found that
have moved. Frequent snapshots are the remedy, and the command lists the sessions that it knows to be cut short.

**A session of which nothing is left stays *lost*.** It was most likely deleted. Recovering it would give its application an empty session in place of an error.

## Stubs and notes of drops stay

[L25](../../bugs/rollback/bug-L25-dropped-extent-returns.md) needs them, since only etcd knew of a drop. What went is that each node repeated its own drops, and
withheld its stubs until it had. The retracing now repeats them all in its one compare-and-swap.

Stubs alone would do, now that every node is asked, and the hand-over to the open extent could go. But a stub would then have to stay for as long as its session, and
a tenant's quota counts slots.

**A wrong guess.** A stub used to go when its session rolled, because an older snapshot could not open the session anyway. That stopped being true once rolls were followed.
It now stays until its note is taken (`UndoneDrop.LeavesNoGapIfTheSessionRolledBeforeItsNodesHeardOfIt`). A stub can then outlive a restore that has undone its history, so it passes
on only positions that the present manifest lacks.

## Holes in the first version

The first two were found by reading it again, and the others by the random histories 2011 and 2575.

- A handle that was further on than the recovered session took etcd for lagging, and answered *lost* for a session that was usable. It is
  now fenced (`RollbackAfterRolls.FencesHandlesThatAreFurtherOnThanWhatWasFound`).
- Only the reply to the request that had retraced a session said that it was cut short. A hedged request or an interrupted command lost that
  news, so the manifest now keeps it.
- The retracing waited for ever for the holder of a vacant slot (`RollbackAfterADrain.*`).
- A look-up that was already waiting for etcd when its gateway noticed the restore returned the manifest of the snapshot
  (`Rollback.AnswersNoLookUpThatWasWaitingWhenItWasNoticed`).
- L440, found in history 35450842563: full nodes keep a closed mark without its successor, so the retracing stopped there and lost
  an acknowledged append. It now tries each successor that the snapshot has reserved (`RollOnFullNodes.*`). One that was reserved
  after the snapshot is still not found: only the closed mark named its nodes, and keeping that kilobyte uses up the reserve for votes.

## What 0.2.0 left behind

Its file `forced` is ignored. A vote that it had marked as closed before a restore counts as ended, which is read from the vote and rewrites nothing
([L27](../../bugs/rollback/bug-L27-restore-of-full-nodes.md)). A node that was still waiting for its survey starts with the alarm. `RolledBackUnderTheLastRelease.*` has the three cases.

## Costs

- Every restore fences every owner, and every session says that writes may be missing, although most lack none.
- A session waits for each of its nodes that is down, where it used to open beside four silent racks.
- Each session takes two writes to etcd and a new extent.
- After a restore, a node copies each request that it sends, to state its era. Clients do not, nor do nodes that have met none.

# One rule for LangGraph's threads

**A run may write only if nobody else has changed the thread since it read it, and the names of the blocks alone decide that.**
One record commits each prune and each deletion of runs. This closes L301, W301, W302, W305, H303, H304 and H305.

## The problem

The saver had had over 40 bugs. It had two sets of rules, one for a write's lineage with a dozen exemptions and one for runs. It
also had a memory of 100,000 checkpoints to notice deletions, and it knew `update_state` by the names of two private functions on the
stack. An erasure took one write for each block, so readers, runs and repeated calls could all meet half of one.

## The rule

Each record's name now says who wrote it, and whether it is inert. A version is the number of records and the last one's name. The
test is that the log still has that name at that place, and that all later records are the run's own or inert. It costs no read, and
names are random, so a thread that is deleted and begun again never passes.

How the version gets from a read to its writes (the options were weighed by reasoning):

| Option | Verdict |
|---|---|
| Only the head: a checkpoint's parent must be the latest | Answers within one step make no checkpoint (W20), and a subgraph reads its own namespace afresh. Kept for direct calls |
| A context variable | A stream runs in its consumer's context, so two open streams overwrite each other's |
| The identity of `Runtime` or `RunControl` | Each subgraph has a new `Runtime`, and users share a control between runs (W80) |
| **A key in the config and in its metadata** | Chosen for runs. LangGraph copies the keys if the thread's id is no string, but not the metadata. A run is known by the public class `Runtime` |
| A plain key in the config that `put` returns | It cannot tell an update's next step from a user who goes back to that config, and it makes equal configs differ |
| **A subclass of `str` as the thread's id** | Chosen for updates. It equals, prints and pickles as the plain id. Each update begins with `str(thread_id)`, which strips it. Were that dropped, going back would be fenced, which is the safe side |

## Erasures

[W133](../../bugs/langgraph/bug-W133-half-deleted-run.md) rejected a record that names all that is erased, because it would need memory in a full cluster. It needs
none if the spans are in the names of empty blocks (`test_a_prune_makes_room_in_a_full_cluster`). The order of erasing, the three kinds
of strays and the reader's second look are gone with it.

A deletion of runs that touches the latest state is a change like any other, which closes W302 and replaces the rules of W75 and W192.
Fencing on every deletion would have been simpler, but a job that deletes old runs would then kill live ones.

## What could not be done without looking into LangGraph

An early answer (W301) needs the earlier run's queued writes, and no public call shows that queue. Options that lost, by reasoning:

- Waiting for the calls that have reached the saver. A blocking graph hands a write to another thread, which may not have woken yet.
- Counting `get_next_version`. It announces checkpoints but no interrupts, and with `durability="exit"` those never come.
- Refusing an answer while another run is open. A stalled run would then block its own retry.

So `_queues.py` still reads LangGraph's loop, but only to delay or refuse. `test_the_rule_needs_no_look_at_the_stack` hides the loop.

That left W460, where another process answers. We held that no saver could close it, because the cluster holds exactly what it held before
the first answer while the second question has been shown. That was wrong, since [the saver can write during the run's first read](../../bugs/langgraph/bug-W460-answer-of-another-worker.md).

Two wrong guesses, both found by `test_an_early_answer_goes_to_its_question_or_is_refused`: that a run's saves end with its top graph, and
that a subgraph's end with its loop. A `break` cancels the subgraph, whose saves go on detached. Reading that code also showed that LangGraph
hides a subgraph's failed save if the subgraph asks, so a run now stores no question after a failed save.

For W305, letting the later run always win was rejected: two requests that retry would fence each other for ever. An earlier run
loses only if its caller has gone, or is the one that starts the next.

## The collector (H303)

The collector can close a stream in a thread that has the saver's lock, and then waits for a save that needs it. Locks are not needed for
safety, so the save takes a new handle, as another worker would.

- A timeout on the lock would fail the save. Taking a new handle after any long wait would fence large writes for ever.
- `gc.callbacks` names the collecting thread, but a callback in Python swallows a Ctrl-C that arrives during a collection.
- **Chosen:** a waiter sees that `gc.collect(0)` does nothing, twice in a row within one collection.

At first one sighting sufficed. Under load that happened by chance, and two tests failed with a run that had fenced itself. The cause that
could be reproduced is that one handle's view was older than the version which the other had just given the run. A write is now tested
against the version from before it began.

## DeltaChannels (H304)

A walk through ancestors now reads ahead in growing batches, keeps the headers, and then fetches only the records that have the channel.
It stops at the first ancestor in which the channel has no version. [L130](../../bugs/langgraph/bug-L130-channel-added-after-a-loss.md) feared that this would differ from
LangGraph's savers, but LangGraph takes a snapshot wherever it abandons writes, and the random graphs agree.

Measured in ms on three cores of a busy machine, with 1,025 steps and `durability="sync"`, old and new in turn. The batches and the kept headers were not
measured apart, but a new worker has only the first. The stop changes nothing in the second thread.

| | before | after |
|---|---|---|
| a step, with one channel never written | 9.4, 11.8, 12.1 | 9.4, 9.2, 9.9 |
| a turn there | 107, 134, 140 | 34, 29, 32 |
| the same on a new worker | 622, 979, 902 | 86, 92, 107 |
| a step, with that channel written once at the start | 11.5, 12.1, 12.3 | 10.5, 12.7, 13.8 |
| a turn there | 1,982, 1,926, 1,968 | 76, 89, 82 |
| the same on a new worker | 3,838, 3,569, 3,303 | 338, 386, 309 |

What is left grows with the steps since the last snapshot, but is work in memory, and LangGraph takes one after 5,000 steps.

## Expiry and refused values

A run's start and every write give the session their saver's time to live (L301). Erasures do not, or a janitor without one would keep
every thread for ever. A write that fails for certain empties its own blocks at once, and those that were stored for it (H305).

## A write that waits past a deletion (W506)

A write is judged by the run's version when it began. One that began before the thread existed, and got its turn after the thread had been made and
deleted, saw no change and made the thread again. A test showed it once under load. A run that has written now never makes a thread.

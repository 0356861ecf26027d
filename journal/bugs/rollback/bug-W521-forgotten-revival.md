# W521: a revival that etcd has forgotten is repeated

**Fixed.** A session is revived and written, and all machines lose power before their next stamps. etcd's folder is then put back from just before the
revival, under its old token, which the procedure forbids. No node notices. The session is revived again from its old extent, lacks the write, and says that none is missing.

Two rules catch most of this. A slot that a listing has told of a later recovery voids the revival, and a node that holds records of the revival's extent does not testify.
Neither applies if the old extent was empty, so that nobody listed it, and shares no more nodes with the new one than the tolerance. Its slots must also
not have been freed yet, which took under a second in the simulator.

**The fix.** No resume of a revived session returns until more than t of the old slots have stored the new count, are freed, or are forgotten. Every set of witnesses then
includes one that objects. `spec/witnesses.pml` checks that.

| Option (all reasoned) | Result |
|---|---|
| Save etcd's revision sooner | A restored etcd's revision catches up |
| Mark the old slots before the compare-and-swap | They cannot tell a forgotten revival from one that was interrupted, so a second power cut would lose the session |
| Only the reviver tells them | It may die first, and the manifest has dropped an empty extent by then |
| Only a resume tells them, from a list in the manifest | An idle session would depend for months on nodes that it has left |
| **The reviver tells them and empties the list, and a resume stands in** | Chosen. A revival costs one more round, and a second write to etcd |

If the reviver dies between the two writes, and nearly all the old nodes then fall silent, a resume says *lost for now* until they return or are forgotten.

# Independent tests of connections, messages and the sparing of etcd

**No acknowledged write was lost, and no read was wrong. The tests found one wrong answer of the LangGraph saver, and one false *denied* after `set_token`.**
A model that wrote none of the code read each mechanism, and tried it on real processes in namespaces. It had four cores of a machine whose load was between 40 and 370.
All figures are measured. The programs are not in the repository. The [lean handshakes](../decisions/network/lean-handshakes.md#the-review) have their own review.

## The finds

| Bug | What happened | Outcome |
|---|---|---|
| [W1570](../bugs/langgraph/bug-W1570-a-save-that-starts-late.md) | An answer that was given as soon as a stream showed its question went to the previous question, if the save began 20 ms late. It did not show by itself in 320 chats | Partly cured, and a known issue |
| H1571 | A node that got the new token key just after `set_token` kept the old token on that connection. With 7 of 14 nodes late, an append was *denied* after the old key was retired, in one of two runs | Cured: three runs of three pass |

Reading suggested that H1571 would last for good. That was wrong: a node dismisses a denied connection within 10 s, and the next one has the new token.

## The check of the promises

Clients record each call while nodes, links and etcd fail. A checker that shares nothing with the project's own demands that each session is linearizable, and that each error is justified.
It now also judges commits, generations, labels, searches by owner and followers. Its own test has 13 records that must pass, and 46 planted faults that must not.

| Build | Scenes | Calls | Violations |
|---|--:|--:|---|
| 327cb953, without the new judgements | 41 | 286,923 | None |
| Nodes that spare etcd, with an older client | 8 | 134,488 | None |
| With claims, following, cold votes, lean handshakes and fewer requests | 12 | 89,442 | One call outlasted its timeout by 2.8 s, while three other clients did not run for 4 to 6 s |
| With the new repair and the sparing of etcd too | 9 | 84,781 | None |
| The same after its mends. Eight scenes had disks, and no power cut excused a fence | 23 | 140,619 | In three scenes, at a load of about 300: 18 calls timed out because etcd did not answer, and one was 3 s late. Clients did not run for seconds then |
| Those three scenes once more, with the same seed, at a load of under 90 | 3 | 56,998 | None |

Each scene had 90 s of faults, or 120 s in the second row.

## Tests that assume an order of threads

One such test had failed in CI. Repeating tests on busy cores seldom changes which of two threads comes first. It works much better to delay half of all jobs of thread pools by up to 30 ms:
that test then failed 6 times in 24, and its replacement never. Of all 1,226 tests of the saver, four failed so, and all four were W1570. Reading found one more, which gave a thread half a second to begin.

## What else held

- Of 1,200 opens and resumes at once in one process, a third were cancelled or timed out while they waited for their turn. All others got the right bytes. No call hung when the client was closed meanwhile.
- On paper: the roster, deputies' keys, the search for traces of a create that was sent twice, and outlines that come with promises.

## Not tried

An etcd of release 3.6.9 or later, whose reads are now trusted. A lost hint to a first holder on real processes, other than by chance. FIPS mode, and OpenSSL 3.5. Long paths.

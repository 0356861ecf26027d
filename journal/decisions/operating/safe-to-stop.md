# When it is safe to stop a node

It is safe to stop a node or a rack if every session with a slot there is whole, and all members that are up agree on who
is up. One survey decides that for `ok-to-stop`, `/readyz`, `status` and the update by racks. It replaces a readiness that
asked only whether the starting node's own loss had been repaired.

## The problem

Tests on real processes, in which an operator always waited for `/readyz`, showed that the old question was the wrong one.

- Machines that were replaced in turn under new names lost 50 of 50 sessions. A new name had lost nothing, so it was ready
  at once, while its predecessor was still in its grace.
- A change of `--arena` that was rolled back lost sessions too. The old arena's witness still said "caught up".
- Reboots with less memory lost 44 of 75 critical blocks. Repair had no room, so it had no work, and that counted as done.

## The options

These were compared by reasoning, and only the chosen ones were built.

| The question | Why not |
|---|---|
| Has this node's loss been repaired? | The above. Each fix would be one more case |
| Would everything stay readable after the stop? | It lets an operator spend the whole tolerance, and leaves none for a failure |
| Is every session of the cluster whole? | A failure anywhere among 4,000 nodes would hold up work everywhere |
| **Is every session on that node or rack whole?** | Chosen |

`/readyz` cannot know which node is next, so it asks about all of them. Asking about its own rack would miss a replacement
in a rack of another name. It stays at 200 after the first yes. Keeping it current would need a survey for every probe, and
would make every pod unready whenever one node fails.

| How a steward's answer is known to be fresh | Why not |
|---|---|
| Scan every session again for each question | As much work as ten minutes of routine passes |
| Send the member list with the question | 64 KB to each of 4,000 nodes |
| **Compare a digest of the members that are up** | Chosen. A survey says "unknown" while news is spreading |

Now that every start asks, a survey by each node would cost 32 million requests when 4,000 start together. They ask the
first member that is up, whose next survey of 8,000 requests answers all of them.

| How a session between two stewards is found | Why not |
|---|---|
| Two passes | Seed 42012231 moved a session twice, and lost a block |
| The old steward objects for 2.5 s more | A slower pass had to end in a no, and a new steward that missed its hint left nobody to object |
| Every former steward objects until the session is whole | It would have to follow sessions of which it holds nothing |
| **It objects until it is relieved, and two passes must see the same epochs** | Chosen. It needs no time limit |

Among 4,000 simulated nodes with 30 sessions, three questions got their yes after 5.2 to 9.5 s.

A steward once vouched without a scan for a session whose only extent had all its votes. After a restart of the steward,
that gave a yes for a block that corruption had left without margin.

## What it costs

- Replacing a machine under a new name waits out the old one's grace of three minutes, unless that one is drained.
- The old readiness said yes while most nodes refused connections, so that they could be started in turn. That was a guess,
  and it is gone. Serving, and the chart's service, no longer depend on `/readyz`.
- A session whose nodes are all down has no steward to speak for it. It counts as lost, and forbids no stop.
- A fragment that is found corrupt, or that a write did not place, counts only if repair is stuck or paused. Among 60,000
  sessions, some fragment is always on its way.

## Evidence in place of inference

The survey said yes on four inferences. Each has a test in `evidence_test.cc` or `parked_nodes_test.cc`.

| It inferred | What went wrong | Now |
|---|---|---|
| A node that answers can serve (L303) | Behind a port with too small an MTU, gossip and listings pass and no fragment does. After an allowed stop, 7 to 9 of 10 sessions were unavailable (measured) | Before a yes, each member exchanges 16 KiB with four others |
| A node that has ignored repair for a minute has nothing ([L215](../../bugs/repair/bug-L215-parked-as-it-returns.md)) | An allowed reboot destroyed blocks that readers were getting from it | No limit |
| A block whose holders are down is lost anyway | With three holders down, the third allowed reboot left seven fragments in all | A stop is refused once the block needs every one that is left |
| A session without a majority needs no repair | A salvage can read its sealed extents, and reboots could outrun their repair | That repair holds up a stop while it gets on |

| Where the large messages go | Why not (reasoned) |
|---|---|
| In the survey's own requests and answers | An operator's machine with an MTU of 1,500 makes all packets small |
| From each steward to each holder of its sessions | Up to 200 exchanges for each node and each `status`. Remembering the results would leave a window |
| On the connection that gossip uses | A message that cannot get through blocks it, and asking would take the node down |
| **To four fixed partners in other racks, on repair's connection, and half must answer** | Chosen. It finds a bad port or uplink, and blames only that node. One bad link between two nodes goes unnoticed, and so may a cut between two large parts of the network |

The links were first tried in an empty cluster too. That proves nothing of any block, and it shifted the random numbers of every simulated test from its start.
Several tests then failed on other luck, and two of them showed faults: one in the test, and one that [freeing](../repair/freeing.md) describes. Another
left a block of a full cluster short of a fragment, because the only racks with room already had their own fragments of it.
That is the limit of one fragment to a rack, and no fault. On real processes `status` calls it stuck, `ok-to-stop` refuses, and repair ends once other racks
have room (`test_room_in_one_rack.py`). It does not make room by moving other sessions away.

The padding was first a field of the message. A trace of the simulator then had 64 KB in each such line, so it became a payload.

Refusing every stop while any lost block may return was not built. Three racks without power lose bulk blocks by design, and all maintenance would
wait until somebody forgets them. For a like reason `/readyz` ignores the last hope: a tool that starts the three one after another would wait for ever at the second.
So a rolling reboot that goes only by `/readyz` can still end that hope. That was a loss, and [L609](../../bugs/operating/bug-L609-stop-spends-a-lost-blocks-return.md) reversed both choices.

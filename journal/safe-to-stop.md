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

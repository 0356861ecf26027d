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

## What it costs

- Replacing a machine under a new name waits out the old one's grace of three minutes, unless that one is drained.
- The old readiness said yes while most nodes refused connections, so that they could be started in turn. That was a guess,
  and it is gone. Serving, and the chart's service, no longer depend on `/readyz`.
- A session whose nodes are all down has no steward to speak for it. It counts as lost, and forbids no stop.
- A fragment that is found corrupt, or that a write did not place, counts only if repair is stuck or paused. Among 60,000
  sessions, some fragment is always on its way.

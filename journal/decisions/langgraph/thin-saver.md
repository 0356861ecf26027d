# The LangGraph saver is only a saver

**It stores and returns what it is given, fences a stalled worker, and uses only LangGraph's public interface.** Faults that LangGraph has with
every saver are documented as its own, with `ask` and `reply` as the way around them.

## The problem

At 39d4699b the saver mended LangGraph's scheduler from inside. It used 58 mostly private names in 11 modules, swapped the class of the running
loop twice, patched two functions for the whole process, and read stack frames and the arguments of users' functions. So it needed exactly
langgraph 1.3.6, and shut out 1.3.7. The 85 bugs of this area were sorted by running their tests on InMemorySaver, SqliteSaver and PostgresSaver, or else by reading:

| Whose | Bugs |
|---|--:|
| LangGraph's own, or shared by savers without a fence | 35 |
| Caused by mending those | 17 |
| Ours: storage, erasure, expiry, errors | 33 |

The next one, [W1004](../../bugs/langgraph/bug-W1004-finished-task-runs-again.md), charged a customer twice in a program that is right with every
other saver. The three that were open, W898, W963 and W964, fail alike with all of LangGraph's own.

## The options

| Option | Verdict |
|---|---|
| Go on mending | Each round caused new wrong results, and the pin stays |
| Refuse where it would have to guess | Reasoned: W898 has two programs that look the same to any saver, one right and one wrong. It would refuse every call under `gather`, and keep all the hooks |
| A thin saver that patches nothing | Built. It mended joins from `versions_seen` in 64 lines, but topics and `operator.iadd` applied writes twice, where 0.3.0 had been right ([W1254](../../bugs/langgraph/bug-W1254-a-slow-first-save.md)) |
| **A thin saver that wraps four channels' public `checkpoint()` to give copies** | Chosen, although that holds for the whole process. About 2,650 lines in place of 4,479 |

Wrong outcomes, measured in 20 or 30 runs with the trial. The last column holds for any saver:

| Story | PostgresSaver | 39d4699b | Thin | With `ask`, or a node each |
|---|--:|--:|--:|--:|
| Two tools ask in one `ToolNode` | 11/20 | 0 | 16/20 | 0 |
| An answer is repeated, and its node has two questions | 20/20 | 0 | 20/20 | 0 |
| W898 | 20/20 | 13/20 | 20/20 | 0 |
| W963, and W964 | 20/20 | 20/20 | 20/20 | 0 |
| `invoke(None)` after a bare answer | 20/20 | 0 | 0 | |
| A stalled worker wakes | 20/20 | 0 | 0 | |
| New input right after leaving a stream | 30/30 | 0 | 0 | |

## The guards that stay

Each needs only public names, and refuses no correct program.

| Guard | How | What lost (reasoned) |
|---|---|---|
| A spent bare answer is not handed out again (`_answers.py`) | From the stored records | |
| Another worker's early answer, W460 (`_answers.py`) | A run that begins at a question leaves a mark. Other savers wait up to 2 s until it has stored a question, an error or a later step | Refusing after the wait, as 0.3.0 did. The saver no longer sees a run's input, and a dead worker's retry looks the same. Marking every run would cost an append each, and the early answer to a first question is only dropped |
| A run begins after the saves that are queued (`_overlaps.py`) | It waits for a lull of 3 ms, and for saves that others imply | |
| A stream that was left does not fence the next run (`_overlaps.py`) | An earlier run's saves wait for the later run's first | Letting the later run always win fences a live stream whenever a second request fails (H619). Tolerating the earlier run's late records cannot cover its checkpoints, since it may have returned them to its caller |
| Joins, topics and reducers' containers are stored as they were queued (`_channels.py`) | Their channels give shallow copies. With PostgresSaver a join beside a question went wrong in 30 of 30 runs with instant nodes, and in 23 of 30 with nodes of 50 ms | Waiting in `get_next_version`, which LangGraph calls just before it changes the channels. In an async graph that blocks the loop which the queued save needs. Deep copies fail for some values, so other changes in place need `durability="sync"` |
| A subgraph's failed save fails the run (`_runs.py`) | The top graph's next save raises | At a subgraph's breakpoint there is no next call of the saver, so the same run cannot be made to raise. A callback handler for the whole process could, at a cost for every runnable. The error is logged, and raised by the thread's next run on that saver |

A lull is a matter of time, so a thread that is not scheduled for 3 ms can be missed. The result is then what PostgresSaver gives always, or `Fenced`.

## What the comparison with PostgresSaver changed

- It replaces a task's stored answers only by a save that has no result. So whoever goes back to a node's last question can answer it anew. Ours now does that too.
- Its `filter` goes by containment.
- It lets `batch` run several branches at once. An independent test by a model found that ours fenced them. Now runs of one saver that name
  different checkpoints are siblings. Across savers the fence is unchanged. The guide lists the four programs that only the fence refuses.

## Wrong guesses

We took the lull for enough. But a subgraph's question is streamed before its caller's task has ended, and the gap between their saves is longer.
The caller's save holds its earlier answers, so the saver now waits for it.

We also took `durability="sync"` for a whole cure of values that change in place. In 3 of 30 wide random graphs it was not: LangGraph does not
wait for a run's first checkpoint. And we took writes on an unknown checkpoint for proof that it was queued ([H1252](../../bugs/langgraph/bug-H1252-wait-for-a-checkpoint-that-never-comes.md)).

## Time

Milliseconds for a step, measured three times in turn on four cores of a machine with a load of about 55. A thread takes 200 steps that each add a
message of 2 KiB, or 100 answers. Nine nodes, etcd and the client share those cores. Postgres 15 is one server with fsync on a Unix socket.

| | PostgresSaver | 39d4699b's saver | Thin |
|---|---|---|---|
| Whole list, `sync` | 17.8, 16.9, 16.4 | 14.3, 16.7, 14.6 | 14.3, 14.4, 13.8 |
| Whole list, `async` | 18.3, 18.9, 14.5 | 16.4, 17.2, 15.2 | 13.4, 15.5, 14.4 |
| `DeltaChannel`, `sync` | 6.5, 9.5, 6.7 | 11.2, 8.0, 11.1 | 10.0, 9.3, 8.8 |
| `DeltaChannel`, a run for each step | 29.2, 35.5, 32.4 | 47.3, 43.4, 40.0 | 51.0, 40.8, 44.8 |
| A run that takes an answer and asks again | 14.3, 23.0, 22.5 | 32.1, 32.8, 29.9 | 34.0, 28.6, 34.0 |

Steps are as fast as before, or up to a tenth faster. A short run gains nothing, since it pays for the lull, and an answer for its mark. Those two
were not timed apart. The saver is level with Postgres on whole values, and takes about 1.4 times as long with deltas and short runs.

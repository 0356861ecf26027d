# A census of the tests that pytest runs, before release 0.4.0

CI had refused three submissions for one of these tests each. A model repeated them with `tools/census` on seven cores of a shared machine, whose load was 150 to 480 on 32 cores.
Several rows ran at once, so those cores mostly had 20 to 30 tests, and at times builds or a whole run of CI too. That is about twice CI's load. No row ran at CI's load alone.
The product was that of `948a51a3` in the first five rows, and of `1f166c1d` in the others. All figures are measured. No failure showed a new bug of the product.

## What ran

| Cases | Condition | Runs | Failed |
|---|---|--:|--:|
| The 633 that are new since `39d4699b` in tests/processes, python/tests, tests/cli and tests/lab | Spinners and a writer | 633 | 0 |
| 517 older ones of tests/processes, without the saver's | | 517 | 0 |
| The 235 with PostgresSaver | Late threads | 235 | 0 |
| The 64 of the upgrade | | 128 | 0 |
| 186 of the next row's | Spinners and a writer | 186 | 0 |
| The 252 new ones outside tests/processes/checkpointer and the upgrade, 20 times each | Spinners and a writer | 5,040 | 8 |
| The same | `stutter 1` | 252 | 1 |
| The upgrade, now 66 | | 380 | 0 |
| The same | `stutter 1` | 66 | 0 |
| The same, the demo and three of forks | `slow-etcd` | 70 | 5 |
| Seven of those again, with a wait that was then given up | `slow-etcd` | 7 | 1 |
| 881 of the saver, without PostgresSaver and the random graphs | Late threads | 881 | 1 |
| Its 201 new ones, without the random graphs | Late threads | 2,089 | 1 |
| 19 that answer early | Late threads | 88 | 1 |
| 200 older ones of tests/cli and the lab's runs, and 379 of python/tests | | 579 | 0 |
| The demo, the prune on 14 racks, both of the page, the refused case with PostgresSaver, and four forced cases | | 180 | 0 |
| The four of a session left halfway | | 60 | 0 |
| The two of eight zones, which CI now runs alone | Beside other rows | 4 | 0 |

The first runs of each change are not in the table. Nor are those that failed at once because 0.2.0's seeds lack an id, or for a slip in an edit.

## The three refusals

| Test | Cause | Forced by |
|---|---|---|
| A session left halfway | [0.3.0's lock outlives it](../bugs/membership/bug-H916-a-lock-outlives-its-node.md). Only that test waited for the lock. Now every stop of such a node does | `test_these_tests_start_no_node_before_its_arena_is_free`: both cases fail without the wait. That this was CI's cause is an inference |
| The demo | [H1740](../bugs/repair/bug-H1740-few-sessions-keep-dead-nodes.md), by its entry. The demo now also waits until repair is idle | That entry's scenario, which was not run again without its fix |
| An argument changed in place | Its tools raced for one answer, with PostgresSaver too. With late threads the test of `39d4699b` failed 8 of 12 runs | `test_an_answer_goes_to_whichever_blocking_tool_asks_first` |

## What failed

| Test | Failed | Cause | Change, and failures after it |
|---|--:|---|---|
| The lab's returning hosts, and its standbys | 3/20 each | The rig. Flushes took up to 2.7 s, and a run's dozens of processes had one session's share, so etcd kept electing. For the standbys that is inferred from elections in two of the three | etcd in memory alone: 1/1. With the weight of nine sessions too: 0/20 each, but the machine's load had halved. The standbys still have only 3 s to follow |
| Rivals and followers | 1/20 | The audit flipped bytes in an arena that had no label yet, and the node rightly refused it. Forced, that gave the same message | It waits for the label. The new test: 0/20 |
| A paused node's connections | 1/20 | The rule hit the next connection that sent, which may be a new dial (inferred). After pauses of 14 to 19 s it killed only one or two of three in four of five runs | It hits all open ones: three in each of seven such runs, and 0/20 |
| Two tests of early answers | 3 with late threads | [W1570](../../docs/known-issues.md): a save began after the saver's lull of 3 ms | One lets its first question be stored. The other may fail by that bug, and has a twin with a longer lull that may not. 0/71 with late threads |
| Four checks for no alarm after an upgrade | 6 under `slow-etcd` | The alarms were right: a flush took 3.5 s | **None.** A wait for etcd was tried, and a second reader rejected it as a retry |
| `test_no_node_may_stop_while_sessions_await_their_disks` | 1/1 under `stutter 1`, 0/20 without | **Not traced.** The headline never counted all 20 sessions as out of reach. Perhaps one had a narrower placement | None |
| The prune in a full cluster | 1/78 on `39d4699b` | The ballast left exactly four of 14 nodes full in 14 of 74 probes, so room on one more admits the write. No probe saw that room freed. A narrower code is not the cause | It fills once more if that happens. 0/20 |
| The status page | Hidden by a retry | Chromium with virtual time and a screenshot stood idle in 1 of 340 starts. In a crowded session it also took 33 to 37 s, against 4 | It is driven through its pipe, with no retry: 0/900 |

Linux shares this machine's cores by session. Each test of tests/processes and each worker of xdist now has its own. A `Rig` still shares one with its nodes, so their priority acts on clients as before.
In the test of eight zones an earlier census saw such a client wait 9.9 s of 10.5 for a core. That is [H7](../bugs/flow/bug-H7-others-latency.md), and running the test alone does not cure it.

## What has not reached 20 runs

- The 201 new cases of the saver had about 11 runs each, and its 180 random graphs one or two.
- The upgrade had about eight runs of each case, but for the halfway and lock tests.
- The two lab tests, the rivals and the paused node passed 20 only as the table says, and the rivals' scene was not repeated under load after its change.
- The tests of vLLM, SGLang, LMCache and Kubernetes, and all that came after `1f166c1d` from other work, did not run here.
- Only the upgrade, the demo and three tests of forks met `slow-etcd`. Older tests ran once or twice, and those without processes not at all.

# Independent tests of the clients of 0.4.0

**No commit was torn, and no definite error but a discard's had an effect. The tests found one wrong answer of the saver, two of the unreleased claims, and one way in which a commit cost its session.**
A model that wrote none of the code read each mechanism, and tried it on real processes in namespaces, on four cores of a busy machine. All figures are measured.
Each find showed in at least two runs, beside a control. The programs are not in the repository.

## The finds

| Bug | What happened | Outcome |
|---|---|---|
| [W1254](../bugs/langgraph/bug-W1254-a-slow-first-save.md) | With the thin saver, a `Topic` or `operator.iadd` beside a question applied a write twice. With nodes of 10 ms it did in 16 of 40 runs, and in none with PostgresSaver or 39d4699b | Cured: 0 of 120 |
| [L1255](../bugs/lifetime/bug-L1255-H1256-a-long-commit-was-no-use.md) | A session with a time to live of 8 s expired during its owner's commit of 24 s. The same batch kept it alive | Cured |
| [W1251](../bugs/lifetime/bug-W1251-a-failed-discard-took-effect.md) | A discard that failed as *unavailable* had deleted the draft | Cured |
| H1253 | The first cure of [W1006](../bugs/verdicts/bug-W1006-local-shortages.md) gave no verdict on dead racks whose routes were withdrawn, so `skip_lost` timed out. An earlier one failed alike where their names stopped resolving | Cured before it was merged |
| [H1252](../bugs/langgraph/bug-H1252-wait-for-a-checkpoint-that-never-comes.md) | If a thread's first input was a `Command`, its next run slept for the client's timeout | Cured |
| H1250 | Nine small programs that work with PostgresSaver raised an error or listed more | Branches side by side and the filter are cured. The guide lists the rest, but for an update's config, which `yaml.safe_dump` refuses |
| H1256 | A commit that needed 60% of each node was *full* among idle evictable sessions. One of 30% went through, and so did the batch | Cured |
| H1257 | A client whose heap runs out ends its process with `std::bad_alloc`, as in 39d4699b | A limit, which the page on errors states |
| W1260 | Without any fault, a replacement that was itself replaced before it returned kept its draft's generation. In 4 of 429 racing replacements that was the replaced owner's | A cure is written. These tests have not run on it |
| W1261 | After a claim without a write, a reboot and a rollback of etcd, the session had its earlier label. After a second rollback its generation went back | Cured: the four stories that failed pass, once each |
| H1262 | Nodes of 4 MiB were filled with tiny sessions, which got labels afterwards. After one reboot, resumes with a label timed out: from the 542nd of 4,073 if 39d4699b had filled them, and with claims of 255 bytes from the 2,748th of 2,983 otherwise | Open. Nothing was lost, and reads went on. With the long labels, 73 deletions timed out too over 80 s, and the next eight succeeded |

## Commits

Writers in processes of their own recorded each commit before and after its call. Readers recorded streams, restores with and without `have`, exports and lists.
A checker that knows only the interface worked out the states that the outcomes allow, and when each could be seen. With a pipeline in place of the commit it found 242 torn reads in 10 s.

| Trial | Result |
|---|---|
| Six campaigns of 150 s: kills and pauses of the writer, short timeouts and cancellations, with large blocks, many small ones, failing nodes and etcd, power cuts, and full nodes | 19,150 commits acknowledged, 2,163 cut off by a kill, 2,166 resumes and over 13,000 whole reads. Nothing wrong |
| The same for 75 s each after the cure of L1255, with a time to live | 12,805 acknowledged, and 1,448 cut off. Nothing wrong |
| 300 kills each of a program in C and in C++, of which the second cancels and then overwrites its buffers | Nothing wrong |
| 1 GiB, and 16,383 changes again and again, also with etcd frozen. One byte or change beyond each limit | Whole, or refused |
| A commit of 46 to 88 s on a slow link, across reboots, reboots without etcd, and three dead racks. Then three more racks | Whole |
| Ten salvages and recoveries, after all nodes lost their votes amid commits | Each gave one commit's blocks |
| A truncation under a critical window, and then three racks. 599 cancelled commits before a warm restore. A commit beyond the caches of nodes with disks | Right |
| The memory of a killed commit | Free after 32 s |
| 4,086 changes of twelve kinds, with timeouts from 1 ms, closed clients, freezes and restarts | After W1251's cure, no definite error had an effect |
| 418 random commits with TLS at a tenant's quota, of which 117 were *full* | Each was whole or absent, and no bare truncation was refused |
| Commits after a snapshot of etcd, then reboots or a power cut, and one or two rollbacks | The last commit's blocks |

## Claims

Claims are not part of this release. These trials ran on their branch, before the cures of W1260 and W1261.

| Trial | Result |
|---|---|
| 8,400 rival claims amid kills, pauses and power cuts. 300 lives of one name, and 558 searches by owner | Nothing wrong |
| 343 rounds of 50 rivals on nine nodes with disks, in memory and on a real drive | Exactly one winner each time, within a second |
| Six clients that create, delete, publish, resume and claim one name | With replacements, W1260. Without, no generation went back or came twice |
| Ten kinds of session across one or two rollbacks of etcd | Right without a reboot, and for sessions that were written after the claim. Otherwise W1261 |
| `recover` after two or all of three nodes lost their memory, also twice | The generation rose. With nothing left, the label was the creator's |
| Two tenants with TLS, of which one's name begins with the other's | Each found only its own sessions, and no draft |
| Labels of 0, 255 and 256 bytes, with NUL, control characters and bytes that are not UTF-8. 3,001 labels in one search | Kept whole, or refused. `ls -l` prints bytes that are not UTF-8 as they are |
| 758 cancelled claims, releases and replacements, each then repeated as the guide says | The handle's label and generation were always the session's |
| 1,321 rounds of releases beside `set_ttl` and commits, while nodes rebooted | The label was cleared, and the rest stayed |
| Claims of 255 bytes at a quota, on full nodes with and without disks, and on nodes that 39d4699b had filled, each also after a reboot | With up to 500 sessions, all succeeded. With thousands of tiny ones, H1262 |
| Claims and searches while etcd had no majority, also with a node out. Searches while every node was drained and forgotten in turn | Right |
| Searches and stale claims on a session with a time to live | It expired on time, and its namesake had a higher generation |

## The saver

| Trial | Result |
|---|---|
| 34 ordinary programs, against the real PostgresSaver | H1250 |
| Random graphs with updates, going back, subgraphs, deltas and two releases, against it | 55 of 60 the same. In the other five PostgresSaver differed from itself |
| Threads that the savers of 0.3.0 and 39d4699b had begun | Wherever each saver alone agreed with PostgresSaver, the hand-over did too |
| Workers that were killed or paused 144 times | No returned result went missing or came twice |
| Random deletions of runs and prunes over two `DeltaChannel`s, in 130 threads | Every other checkpoint kept its values, also in a copy |

Two wrong guesses: the inference of joins looked likely to drop a node, and did not in about 350 graphs. It has since gone.
And the first differences from PostgresSaver were LangGraph's own race, which showed on either side.

## Hosts, shortages and engines

- The reproductions of L1001, W1004, W1005 and W1006 each passed three times running. The tests of L1001's symbols and of W1006 fail on 39d4699b.
- Six hosts appended with TLS, each also with OpenSSL's legacy provider, and their blocks outlived three racks. They were Node.js in three ways, a host that unloads
  the library, one with both copies and a fork, and one with torch and the system's own copies of our libraries.
- 23 local failures of a client gave *lost for now* or ended it in 39d4699b, and give *unavailable* now.
- All nodes were started under low limits of descriptors, address space, data and file size, and ran into three of those under load. Many ended, and nothing was lost.
- SGLang and vLLM were restarted on one machine while their weights on a hub changed back and forth. Every answer equalled a recomputation.
  LMCache, ModelScope and engines with several ranks got no trial beyond the project's own tests.

## Tests that were replaced

The replaced tests of cancellation, of a hub's adapters and of hybrid models are as strict, and so is the oracle's walk through a commit's steps. The saver's tests of values that change in
place had been loosened, which hid W1254, and those that its cure covers are back. Two losses remain, by the decision for a thin saver: values that a node changes in place are tested
only with `durability="sync"`, and the upgrade's test no longer changes the order of two tools that wait.

Three later replacements were read, and not run. Those of `Holds.GiveWayToWrites` and of the test of strangers are as strict. `ManySessions.WaitForThoseWhoseBlocksHaveLessMargin` no longer ranks the changes
inside one transaction, which nobody can observe, and its author saw it still catch its planted bug.

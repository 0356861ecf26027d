# A power cut with cold votes

**After a power cut of 156,000 sessions, 5,000 waiting resumes took 6.5 s, and all nodes were ready after 64 s.** A storm just after that failed no call, but had a p99 of 7.8 s.
That is [one run](#the-second-run), and the bounds are for 200,000 sessions.

## The first run

One run of 089f3c78 (measured), with 200 nodes in 200 racks, one member of etcd, and disks in memory. It had 32 virtual cores, whose host gave them about 20: they waited 2,887 s for the 6,333 s that they ran.

```sh
tools/isolated bench/scale/stress.py --nodes 200 --disk 128MiB --memory 16MiB --most-gb 110 grow:200000:160:768:16 cut:100:5000:1000 storm:3:3800
```

Growing stopped at its limit of time, with half of the 200,000 sessions that the bounds are for. The column for 39d4699b is an earlier run, with 50,000 sessions on 8 cores, so the two are not a comparison in turn.

| | 39d4699b | 100,120 sessions | Bound for 200,000 |
|---|--:|--:|--:|
| One session works | 8.6 s | 3.1 s | |
| Waiting resumes, 1,000 at a time: the last ends | 216 s for 2,500 | **18.6 s** for 5,000 | 10 s |
| Their calls that failed | 3,917 | 0 | 0 |
| All nodes are ready | not in 490 s | **81 s** | 90 s |
| Until then, for each session: requests to nodes, and puts in etcd | 446, 3.0 | 43, 0.1 | |
| Three racks die just after that, and 3,800 resume at once | | **p99 18.5 s, and 28 calls failed** | 0.75 s, and none |

No answer was wrong. **The bound on the resumes is missed, and the one on readiness is not shown,** since it holds at half the size.

- The nodes took 19.7 cores throughout, which is all that there was. Most requests were the stewards' scans: 16 listings and 16 peeks for each session. The waiting resumes share the processor with those (reasoned, not profiled).
- Idle sessions' rolls waited for the scans, as they should. 555 were made in the first 49 s, and about 250 a second from 67 s on.
- The storm met 94% of the sessions cold. Each resume came with 566 requests, of which 295 were listings and peeks, and with 0.9 rolls. The 28 failures were *unavailable*, from a client that called itself overloaded. The same storm was not run on warm sessions
  here, so it is not known how much of that is due to cold votes, to disks or to the host. The simulator's storm after a power cut, with 40 sessions, fails no call.
- A second cut, with those three racks still dead, was not ready when the run's time ended 32 s later.

An earlier run had 8,000 sessions on 24 nodes, on a machine with a load of over 100. Its 800 waiting resumes took 5.2 s, but readiness took 104 s. The likely cause is that a node reads its manifests ten times more slowly once etcd takes over 50 ms, while rolls kept etcd busy.
Idle sessions' rolls now wait until a node has read its manifests. What that gains was not measured by itself.

## Why the storm failed

**The nodes starved their own client.** 200 nodes each gave repair a tenth of a thread, which is 20 cores, and on busy cores each [went first](../decisions/flow/scheduler.md) with nine times a client's weight.
The client's first writes then ended so slowly that it refused the others as overloaded.

It shows with 16,000 sessions on 26 nodes and four shared cores, as `cut:LIMIT:650:130 storm:1:490` with one client, and limits of 30 to 110 s. Each row is one run (measured). The machine was busy with other work, so the cores that the nodes got differ, and the rows only show a direction.

| | Nodes' cores | The storm's p99 | Failed calls |
|---|--:|--:|--:|
| With only the cheaper surveys | 0.9 | 42 s | 36 |
| And `--nice=0` | 1.7 | 14 s | 2 |
| Passes give way to resumes, and nodes go first | 2.6 | 4.9 s | 0 |
| The same, with the larger reads and the later rolls | 1.4 | 41 s | 126 |
| Passes give way, and no node goes first | 0.9 | 28 s | 3 |

The last row led to the rule on first writes, and was not run again.

## What changed

| Change | Why | By itself |
|---|---|---|
| A node that has many manifests to read answers a survey with one unchecked session | Every node that is not ready asks for surveys, and each made every node walk all its slots twice. That was the top of the profile | 775 sessions examined for each session, and then 3 (measured) |
| Passes get 1% of a thread within a second of a resume, if the thread gets under three quarters of a core | See above. It lasts 20 s at most, and then a third of the time, so repair always ends | The third row above |
| No node goes first on a host with over three nodes for each core | See above | The second row |
| A handle's first write is never refused as overloaded | The estimate takes the pace of the last second for that of the next thirty. A storm has one such write for each resume, so they are bounded | Only a test in the simulator |
| A starting node reads its share of 20,000 manifests at a time, and not of 1,000 | Once etcd took 50 ms, for whatever reason, a node among 200 read only 18 a second | Not measured |
| Idle sessions' rolls wait 6 ms after a start for each slot of the node | Nodes that had finished their scans slowed the others, and surveys kept meeting rolls: ready after 95 s, though the scans had ended at 70 | Not measured |
| A steward that has yet to read a manifest says so | Other holders took *not found* for a drive that had forgotten the session, and rolled it | 300 such rolls in 46 s, and then 3 rolls of any kind in 33 s (measured) |

| Option that lost (reasoned) | Why |
|---|---|
| Multiply the passes' share by the thread's share of a core | Waits appear only near saturation, so repair would still fill about 85% of the machine |
| Give way to any client | Clients never stop, so the allowance would be used up when a storm comes |
| Stop going first when the thread still has to wait | A crowd of starting processes looks the same, and needs the node first |

## The second run

The same 200 nodes with all these changes, disks of 192 MiB and 16 clients (measured once). The host gave about 21 of the 32 cores: they waited 1,612 s for the 6,257 s that they ran. Growing stopped at its limit of time.

| | 100,120 sessions, before | 155,977 sessions | Bound for 200,000 |
|---|--:|--:|--:|
| One session works | 3.1 s | 2.7 s | |
| 5,000 waiting resumes: the last ends | 18.6 s | 6.5 s | 10 s |
| All nodes are ready | 81 s | 64 s | 90 s |
| Until then, for each session: the nodes' processor time, and requests | 16 ms, 43 | 8.7 ms, 33 | |
| Three racks die just after that, and 3,800 resume: median, p99 | p99 18.5 s | 3.6 s, **7.8 s** | 0.75 s without disks |
| Failed calls, and wrong answers | 28, 0 | 0, 0 | 0 |

In proportion, 200,000 would take about 8 s and 82 s (reasoned).

## What remains

- **A commit costs about 0.45 ms of processor time,** even in memory (reasoned from two runs, of which that with disks had the busier host). A create and its append took 23 ms with disks and 11 without, and make 27 commits. So the storm's resumes alone need about 4 s of 21 cores (reasoned).
  Each commit crosses to another thread and back, and a profile shows no single cost above 5%.
- A scan still asks every slot twice. A listing that carried the vote would halve that.
- A session that is resumed before its steward has read its manifest counts as idle until its next write, so its roll comes later.
- A session whose steward's drive has forgotten it lacks a vote, unreported, until a stand-in asks.
- `status` counts a session that an earlier release has left halfway as lost, although calls say *lost for now*. A steward's round ends before it has heard enough slots to tell.

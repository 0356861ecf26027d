# Sparing etcd

**One cluster now holds a million sessions, and a change of a member no longer costs etcd in proportion to them.** Churn at the target's pace [is not shown](#churn).
[The entry on a million sessions](../repair/million-sessions.md) has what came before.

*Measured* means one run of `bench/scale/stress.py`: real processes on loopback without TLS, one member of etcd 3.4.23, and sessions of one 1 KiB block.

## The problem

A stress test of `39d4699b` with 200 nodes showed that the limit is the one etcd. Nodes pay 13 ms for a create and a deletion and 30 ms for a repair, but 4,000 of them share that,
whereas every member of etcd applies every write on one thread. These are the shapes of our transactions, replayed against one member with a million keys, without peers or flushes:

| A second | Alone | In groups of 50 | Grouped, without the 15 conditions on members |
|---|--:|--:|--:|
| A create and a deletion, without their separate reads | 2,800 | 5,600 to 10,400 | 9,800 to 12,700, with one |
| A swap of a manifest | 4,850 | 7,400 | 26,200 |

It also found [H1012](../../bugs/membership/bug-H1012-nodes-starve-etcd.md), [H1013](../../bugs/operating/bug-H1013-no-node-gets-ready.md),
[H1014](../../bugs/membership/bug-H1014-compactions-queue.md) and [H1015](../../bugs/lifetime/bug-H1015-creates-in-doubt-without-a-fault.md).

## One condition for all members

Every change of a member's record also writes the *roster*, and a swap compares that in place of its nodes' records. If it has changed, the swap is sent again with all 15. So R3 decides
exactly as before, and a rolling restart costs some swaps a second proposal. The catalog does both by the keys' prefix, so no writer can forget it.

An absent roster is older than any revision, which is right: only this wire version can register after a node of it has agreed. A rollback takes the roster back with the records.
By itself it took a create from 22.7 reads of keys in etcd to 8.6 (measured, with 1,000 sessions and with a million; both include the routine sweep).

| Option (reasoned) | Why it lost |
|---|---|
| Place the extent anew if the roster has changed | While thousands of nodes start, no create would ever succeed |
| The 15 conditions in the transaction's other branch | They would count against etcd's 128 steps, and be parsed by every member |
| A roster for each rack | An extent has 15 racks |

## One read for all of a steward's manifests

Since [L601](../../bugs/repair/bug-L601-steward-misses-a-move.md), any change of a member made every steward read all its manifests. What that guards against is narrow: somebody else has moved a slot
to a node that the copy does not name. A missed roll is harmless, since the new extent's holders know that they are ahead of their copies.

So whoever moves a slot, and is not the session's *first holder*, writes that holder's key in the same transaction. The first holder follows from the manifest alone, so no views have to agree.
It still reads a session in which a slot is moving, because its own last swap may take effect after it has given up. `spec/deputies.pml` has that as a planted bug.

A restart of one of 200 nodes under a million sessions made stewards read 0.13 manifests for each of its slots, in place of 13 (measured; the second figure is all of them). With the node's own reads and the
routine sweeps, etcd read 1.7 keys for each slot.

| Option (reasoned) | Why it lost |
|---|---|
| Every swap of another node writes the steward's key | Owners roll all the time, so every key would always be new |
| Number the hints by that key's version | Each swap would write twice, and two changes for one steward could not share a group |
| A key for the node that a slot moves to | After any repair, every node's key is new |
| One key for all deputies | One handicapped node among 4,000 would bring the old cost back |
| Ask etcd only for keys that have changed | It filters after it has read them |

**A wrong guess** was that a deputy must take the first holder from the latest manifest, and not from its copy. The model holds either way, since the swap that ends a move has seen the one that began it. The code takes the latest.

## Clerks

With a clerk that was short of processor time, 67 to 82% of the changes passed it over, and a repair took about 3 proposals (measured on `39d4699b`). Half a second of silence sent a node to etcd for four seconds, with every change.
But a clerk has several times the work of another node, so it falls silent first, just when etcd needs it. Now repair's changes stay until it counts as down, others leave it only while it is silent, and there are four for 200 nodes.

With 70 nodes on four crowded cores, none was passed over, and a repaired session took 0.063 groups (measured). All proposals came to 0.28, of which the rest are probes and landmarks, which go by time.

## The orphan sweep

It read 200 manifests a second, which is 83 minutes for a million. It now reads up to 5,000, and then rests for as long as the old pace would have taken, but at most two minutes. So small clusters load etcd as before, and a million take about six
minutes with the rest (reasoned). A pace from an estimate of the count lost, because a new and empty sweeper has none. While surveys wait, it pauses only for as long as the last read took.

## Misses

[W16](../../bugs/network/bug-W16-stale-not-found.md) sends every *not found* through etcd's log. etcd found the cause of its stale reads in [issue 20418](https://github.com/etcd-io/etcd/issues/20418), and mended it with [pull request
21399](https://github.com/etcd-io/etcd/pull/21399): after a pause, a member asked again under the same id. The source of 3.6.9 and 3.7.0 has that change, and that of 3.6.8 and 3.5.27 has not. The older lines are said to have it too, but that was not seen, so they are not trusted.
**The fault was not reproduced,** so this rests on etcd's word and on reading.

Each connection asks its member for the release, and a reply from another member, as through a proxy, ends the shortcut. Proofs for freeing still write, and such a read never raises the alarm of a rollback.
A miss took 1.005 proposals on 3.4.23 and 0.008 on 3.6.9 (measured).

## The million

200 nodes, etcd and 16 clients ran on 27 cores, before the changes to messages and repair of the same release. No call failed, and 10,000 sessions were read back right.

| Measured | |
|---|--:|
| Creating them, each with an append | 434 s, or 2,300 a second |
| For each: the nodes' and etcd's processor time; proposals | 8.0 ms, 0.8 ms; 0.58 |
| Heap for a session; after the first `status` | 13 kB; 21 kB |
| etcd's file and heap | 828 MB, 900 MB |
| The first `status`; the second | 2.7 s; 0.4 s |
| The first `ok-to-stop`; the second | 2.2 s; 0.9 s |
| The first page of `ls`; all of it | 0.4 s; 9 to 10 s |
| Idle cores of all nodes, and of etcd | 1.8, 0.14 |
| A restart until ready, with 75,000 slots | 32 s |

The first survey parses each steward's 5,000 manifests in one event, and keeps them all until it ends. That is the 8 kB, and probably most of its time. Walks now keep nothing.
The first `status` of 200,000 sessions then took 0.26 s, and that of 744,000 took 0.8 s and the second 0.5 s, with 15 kB of heap for a session (measured). It has not been run with a million.
In the larger run, a restart with 55,000 slots took 31 s, and made stewards read 0.14 manifests for each slot, beside the node's own one. etcd read 3.7 keys for each slot meanwhile, for all purposes.

## Three racks

The same 200 nodes had all 32 cores and 200,000 sessions, with this release's changes to messages and repair, and that commit. No call failed, no block was lost, and 10,000 sessions were read back right.

| Measured | | Bound | `39d4699b` with 300,000 on 8 cores |
|---|--:|--:|--:|
| 3,800 resume, read and append as three racks die and a node freezes: p99 | **0.82 s** | 0.75 s | 1.6 s for 3,000 |
| The repair of 41,900 sessions, from the failure | 45 s | 60 s | 168 s |
| Proposals for each, of which groups | 0.080, 0.034 | 0.3 | about 3 |
| Changes that passed a clerk over | under 1 in 200 | | 67 to 82% |
| The nodes' and etcd's processor time for each | 20 ms, 1.2 ms | | 30 ms, 2.6 ms |

**The storm misses its bound, and etcd is not why.** A resume took the nodes 4.5 ms and its client 1.8 ms, with 82 requests, and etcd 0.5 ms. The nodes' and the clients' share alone is 0.74 s of all 32 cores.
Nodes still hedge half of the lookups. With one member that sends nothing, but with seven it would more than double their reads (reasoned).

A second run had forks, and a host that withheld a tenth of the cores' time. Its p99 was **0.97 s,** with 91 requests for a resume. The repair took 50 s, and 0.092 proposals for each session. No call failed.
A create and its append took 73 requests there, and 54 in a run before clients spread their changes over the gateways. That probably leaves fewer hints to share a message (reasoned).

## Churn

`shardkeep-etcd-replay` sends creations and deletions through 64 real catalogs and one clerk's groups. Beside a million keys, on five cores and for 570 s, **the database stayed between 890 and 1,180 MB,** with five compactions (measured).

But **it reached only 2,100 pairs a second of the 5,000 asked for,** and 0.3% timed out. Four more runs of 120 s, side by side on eight cores each, had no failure:

| Pairs a second, measured | The log in memory | On a disk | etcd's heap |
|---|--:|--:|--:|
| etcd 3.4.23 | 2,340 | 2,200 | 3 GB, and 6 GB after 570 s |
| etcd 3.6.9 | 2,940 | 2,680 | 1.1 GB |

So neither flushes nor the release are the limit, and 3.6.9 used under two cores. The earlier replay reached 10,000 with 16 connections and without the two separate reads of each pair. This one sends everything through one connection.

**That was not the limit, and the limit is still not known.** Each row is one run beside a million keys, on 3.4.23, without a failed call (measured).

| | Seconds | Pairs a second | etcd's calls for each |
|---|--:|--:|--:|
| A connection for each of 64 gateways | 45 | 2,410 | 2.1, in a smaller run |
| 500 gateways, and creates without a read. Another benchmark ran beside it | 120 | 2,760 | 1.07 |

In the second, etcd used about two cores and the replay half of one. All groups passed through one clerk, with eight in flight, and a cluster has four or more. The replay now has four, and has not been timed with them on a quiet machine.
On a machine that gave it a third of a core, half of the replay's pairs timed out, since nothing holds it back as a gateway would.

**A create no longer reads its name first.** In a profile, etcd 3.4 spent 38% of its time on the separate reads, each of which copies its buffer of recent writes, and 28% on collecting garbage. The swap's condition already shows whether the name is free.
The read also showed that etcd had not been rolled back, and any reply of the last 3 s shows that, as it does for a seal. Without one, the create still reads. A deletion keeps its read, because it could not tell its own write from a stale guess.
To put the reads into the groups lost (reasoned): every member would apply them on its one thread, where now each serves a seventh.

Real pairs were run for ten minutes beside a million keys, but on half of the machine, and with only 256 callers. **They reached 700 a second of the 1,000 asked for,** and none of 420,000 failed.
A pair took the nodes 12 ms and etcd 4.5 ms. etcd's file grew from 876 MB to 1,080 MB, in steps, so ten minutes at that pace do not show it flat.

## What remains

- Find the replay's limit, and then play `replay:600`, and `replay:1 churn:600:1000`, each on a whole machine.
- [Seven members](../../runs/seven-members.md) have since been tried with all of it together, and did not carry it.
- `workloads/fleet-million.toml` has still not run to its end. A tenth took 4 GiB and 14 minutes of processor time.
- A restart makes a pass of 26 requests over each of the node's sessions, which is nearly all of its time.
- `ls` takes 10 s for a million, and a core of etcd meanwhile.

# Disks

**Outcome.** A node with a disk keeps all its holdings there, and its arena is a cache. A reply waits for the commit of what it reveals, and whoever
looks for the end of a log revives a session that has lost its majority. [R16 to R18](../../../docs/internals/disks.md) have the rules.

## The problem

A power cut of the site, or of a fourth rack, lost sessions for good although the machines were back in minutes. Every reboot rebuilt a node
over the network, and idle sessions took DRAM.

## What was chosen, and what lost

All of these were compared by reasoning, unless a test or a figure is named.

**The disk is the only truth.** The first design kept the arena's table, and mirrored each change to the disk. A start then had to reconcile two stores, either of
which could be old, and the table would have grown with the disk. But no reply reveals anything uncommitted, so a crash loses nothing that the disk lacks. The
store on disk is therefore a second `Storage`, and the witness holds a token of its last commit. The price is a cold cache after every restart. A node that
gains a disk imports its arena once, before it serves.

**Two flushes for an append, and not three.** The first design flushed the bytes and then their index. Here both go side by side, and the label lists the
fragments, which a start verifies. `spec/commit.pml` checks that. The price is that a start reads up to one commit, which is at most 64 MiB.

**A miss repeats the request.**

| Option | Result |
|---|---|
| Make `Storage` asynchronous | It touches every role, and costs nodes without disks |
| Work out from each request what it will read | A listing's page depends on the records, and each new field of a Get would need a twin |
| **Run it, note what it missed, discard the answer, load, and run it again** | Chosen. Gets, Puts, Lists and Releases were harmless to repeat already |

**A failed disk ends the process.** The alternative was a node that serves only Gets. That is a further state for every role, to save the fragments of one rack
until repair has replaced them. It would also have let a forgotten node register although its erasure had failed.

**Revival is a step of finding the log's end,** and not a job of the steward. So a resume waits for no steward, and no caller can be told *lost* because it came first.
It reuses the hearing of a recovery. It seals a roll with the original mark, since exact testimony has the chosen one.

**Doubt is a list in the label,** of the incarnations whose votes the disk has whole. A flag in each holding would have to be written for all of them at once, and
forgetting a node or restoring etcd would each have needed their own.

**Stamps come every 2 s, and only after votes have changed.** The first design had 30 s. The period is the window in which an old copy goes unnoticed, so it is
now as short as 33 writes a second to etcd allow. A witness that outlives the exchange of a disk exposes it at once.

**Small fragments share pages.** Keeping all of them in the index would have given a node with small blocks only the index's share of its disk, or made `--disk` no
bound. Only those that would leave over half of their one page empty go there.

## What the simulator found

- One seed in 3,250: after a power cut no slot votes, so the steward was a node with a blank disk, which did not know the session. A resume revived it, but
  nothing else did, and nothing repaired it. The other holders now stand in (`Disks.ThatAreBlankLeaveNoSessionWithoutARevival`).
- A longer grace alone spared no rebuild, because a roll also began to move the slots of the silent nodes.
- The oracle's first 30 failures were its own: it took an optional `false` for a critical block.

## What an attack on real processes found

- Cutting 40 bytes off RocksDB's own manifest made it forget one table and keep the later log. The newest label then lay over stale votes, and the node aborted
  at every start. A digest of the holdings was proposed, but it would not have covered the records. Each commit now replaces a link, so any gap shows.
- With the index full of tiny sessions, 128 of 901 never revived, because each needs a new slot, and `status` called them lost. Such slots may now pass the limit.
- A copy of etcd's folder that is put back within a second of a revival went unnoticed, and the second revival lacked the writes in between. Saving the
  revision sooner would not cure that, since a restored etcd's revision catches up. The slots now refuse to testify if they know of a later recovery. [W521](../../bugs/rollback/bug-W521-forgotten-revival.md) makes sure that they know.
- A node that started on a full file system aborted in an assertion of RocksDB, in the writer of its log of messages. Those now go to the node's own log.
- A session with a blank steward was in nobody's survey, so `/readyz` said yes before its revival, and a second bad disk then lost it. Its holders now object.
- RocksDB outgrew its eighth on a file system of exactly `--disk`, because it allocated whole tables ahead. Ending that was not enough at 32 MiB, so
  the index may now fill a third of its eighth, and not half.

## Measured

`workloads/disks.toml` with TLS, on ten cores of a machine that was otherwise overloaded. All 14 nodes and etcd shared one virtual drive, on which fio
read 1.7 GB/s and took 3 ms for a write with its flush. The nodes stored ten times their 48 MiB. Times are in ms, for three seeds. In the second, everything was disturbed.

| | Memory only | Disks | Disks, with reads by priority |
|---|---|---|---|
| Append of 2 MiB, median | 2.4, 7.1, 3.5 | 5.6, 10.4, 6.1 | not run, 12.1, 6.5 |
| Cold resume of 1 GiB | 248, 590, 325 | 443, 869, 392 | not run, 1,084, 442 |
| Others' reads meanwhile, p99 | 3.3, 115, 5.3 | 12.5, 29, 9.1 | not run, 73, 9.3 |
| Others' appends meanwhile, p99 | 6.8, 190, 9.5 | 49, 50, 25 | not run, 95, 24 |

- An append takes about 3 ms longer. The file and the index's log took 1.016 bytes for each byte of fragments, by the node's own count, which leaves out RocksDB's compaction.
- fio would need 620 ms for the cold session.
- **Working sessions do not keep their latency beside a cold resume.** Reading by priority, and only 512 KiB at a time beside commits, gained nothing here and may
  have cost the resume a tenth or more. It stays because repair must not queue ahead of reads, and because 14 nodes on one drive still have 7 MiB in its queue. That a drive for each
  node cures it is only reasoned.
- 2,000 small sessions on 16 nodes were all revived 7 s after `shardkeep up` began, with no client (one run).

### A storm

storm-fast, scaled down to links of 5 Gbit/s, two sessions of 1 GiB and 30 working ones, with TLS, in turn, on ten saturated cores. All 30 nodes and etcd shared one virtual drive, and everything was cached.

| Seeds 8101 to 8103, ms | Memory only | Disks |
|---|---|---|
| Resume, p99 | 496, 538, 449 | 629, 625, 694 |
| Resume, median | 259, 250, 263 | 393, 365, 373 |
| Append before the storm, median | 11, 11, 10 | 21, 16, 20 |

**That is 16 to 55% slower, where the aim is 10%.** No run had a violation or a failed call. The lab's own reading of the indexes takes up to one of the ten cores, and only with disks.
The first attempt failed altogether, because the lab took the arena of a frozen node for its store.

### A node's start

One of three nodes with 64 MiB of memory lost its arena and was started again, three times for each size, on an overloaded machine with a warm page cache. Each session had 10,000 blocks of 1 KiB.

| Fragments | Until it listens, ms | Until `/readyz`, s | Heap 5 s later, MB |
|---|---|---|---|
| 10,000 | 194 to 342 | 0.5 to 0.8 | 6 |
| 200,000 | 229 to 271 | 2.9 to 3.4 | 42 to 48 |
| 800,000 | 259 to 389 | 6.6 to 43 | 114 to 140 |

The start does not grow with the fragments. Readiness does, because stewards list every record first, and so does the heap while they do.

The first run took 44 s for 200,000 fragments. Only a 32nd of the cache was allowed for loaded headers, and fragments in the index were counted as if they were on the heap. So sessions that were
listed side by side loaded all their headers again for every page. Headers that were used in the last 2 s now stay, up to 128 MiB. The price is that heap, which had been 25 to 34 MB.

## What remains

- Measure all the above with a drive for each node.
- The fleet simulator has no disks. The lab's `power_off` keeps unflushed pages.
- A holding's headers are read on the node's thread. A start reads all holdings and the free map, which grows with fragmentation.
- A revival needs a new extent, so a cluster with no rack to spare revives nothing while one is dead. A reader could do without it.
- A slow disk that stays under 2 s is hedged around, but gets new slots as before. Flow control has no rule of its own for time on a disk.
- The scrubber still reads 16 MiB a second, which is 11 hours for 640 GB. Ten times the sessions also need smaller manifests.
- The campaign with disks has no forget, restore, expiry, eviction or mixed cluster. Only scenarios cover some of those.
- The portable wheel links RocksDB statically, which `make test-dist` has yet to try.
- The test of a real power cut hung once in about 40 runs, seemingly in an unmount beside other tests' mount namespaces. It now unmounts lazily.

# Disks

**Outcome.** A node with a disk keeps all its holdings there, and its arena is a cache. A reply waits for the commit of what it reveals, and whoever
looks for the end of a log revives a session that has lost its majority. [R16 to R18](../docs/internals/disks.md) have the rules.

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

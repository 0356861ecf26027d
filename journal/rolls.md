# A roll that etcd cannot leave half done

**etcd reserves the next extent first, the closed mark names it, and etcd is told afterwards.** So no state of etcd stops a read, a resume or a write, at the
price of a second write to etcd for each roll.

## The problem

In 0.1.0 a roll closed the open extent and then published the next one in etcd. Between those two steps
the session had no open extent, so nothing could confirm a read or name a new owner. A linearizable read
before the close was meant to show that etcd was well, but a full etcd answers reads. With etcd full and
one node of 20 dead, stewards closed their extents, and 18 of 20 sessions could not be resumed.

The simulator had not found it for two reasons. Its etcd could be frozen or stopped but never full, and
every trouble with etcd excused every call that timed out.

## The options

These were compared by reasoning and, for the one that was chosen, in Spin. Only that one was built.

| | etcd writes for a roll | with etcd refusing writes | why not |
|---|--:|---|---|
| Prove that etcd takes a write, then close and seal | 2 | fine, unless etcd fills between the steps | It narrows the gap and does not close it |
| Serve reads from a closed mark, after checking that nothing follows it | 1 | reads work while etcd has a majority | Every read would go to etcd, and a resume could not fence the owner |
| The closed mark names an extent that etcd hears of afterwards | 1 | everything works, rolls too | See below |
| **etcd reserves the extent, the closed mark names it, and etcd is told afterwards** | 2 | reads, resumes and writes work; new rolls wait | Chosen |

The third is attractive, because a first write would never wait for etcd. But acknowledged data would then
live in a chain of extents of any length that etcd does not know. Each link needs a majority of an extent
that was left because its nodes were failing, and no steward could refresh it. The steward would also have
to publish an extent on the word of a mark, which a tenant can forge.

With the reservation first, the chain is at most one link beyond the manifest, etcd names every extent
that holds data, and a seal can only choose among extents that a node placed. That removed the vouchers
from seals, and two rules that had kept a tenant's closed marks from making a steward place extents without end.

## What it costs

- A second etcd write for each roll. The sealing one is off every caller's path.
- A successor can be old when it is used, and rolling onto failed nodes would lose the session. So the roller
  first asks its slots, which takes a round trip and opens the connections that the writes need anyway.
- Until the seal, a resume needs a majority of both extents. That lasts milliseconds, or as long as etcd is
  out if it fails just then.

## Deletion

A deletion closed the extent too, and whoever found it closed finished a roll instead, through etcd. Now the
closed mark says which of the two it is, and a chosen deletion is final. My first version stopped there, so a
deletion under a full etcd left a session that answered nobody. An old regression test caught that. A deletion
and an expiry now begin with a transaction that writes, so a full etcd refuses them before anything is closed.

## Recovery

`recover` used to reserve a successor as a roll does, and took the manifest's last one for the new one. With four reserved
already it got none, and went on in the fourth. An owner that was writing there was not fenced, and its writes followed the
missing ones. These options were compared by reasoning:

| | why not |
|---|---|
| Refuse when four are reserved | Only a roll clears reservations, and a lost session cannot roll |
| Keep a fifth reservation for recoveries | One recovery that is cut short uses it up |
| Let a recovery replace a successor that it has closed | Two recoveries can replace each other's for ever |
| **Open the new extent in the compare-and-swap that seals** | Chosen |

A roll reserves so that a closed mark can name the successor before etcd has the seal. A recovery writes no such mark, so it
never needed the reservation. Of several recoveries, the first swap wins and the others find that the session has moved on.

The cost is that the successors are now closed before the new extent is placed. So a recovery that fails for lack of racks
may already have stopped an owner that was writing in one of them. It can simply be run again.

### Two closed marks that name one successor

A recovery could not tell whether the closed mark that it remembered was the one by which the successor was entered, or
another from an attempt that failed. It followed either, and so could leave a hole in the log. These options were compared
by reasoning, and the chosen one was checked in Spin:

| | why not |
|---|---|
| Deduce it from the successor's marks and records | Record numbers start again in each extent, and an overwrite changes no length |
| Never let two closed marks name one successor | A proposer cannot see a mark on a minority, so each attempt would use up one of four reservations |
| Follow only a mark that a majority remember | It discards the successor's writes in the far commoner case that the mark is right |
| Record the whole final mark in the successor, and seal at that | The headers between the marks are usually gone too, so earlier blocks would read as *lost* (R9) |
| **Record the final mark's last run in the successor's marks, and follow only if it matches** | Chosen |

The entrance is set in the mark that an extent starts with, and every later mark is derived from that one. So no proposer or
slot had to change. It costs about 4 bytes in a mark, or 14 after a resume, and sealed extents do not keep it.

My first idea was to follow unless the entrance differed. But an owner can make its first write to an empty successor after
the recovery has looked. So only a record is proof, and an empty successor is closed like the others.

A successor is still discarded if no node remembers a closed mark that names it, even when its entrance matches a remembered
open mark. That loses writes which could be proved, but the result is a prefix.

### Extents that were dropped

Compaction dropped an extent as soon as its records were superseded. If only the open extent had superseded them, and a
recovery lost that, an older record of the block counted again. These options were compared by reasoning:

| | why not |
|---|---|
| Drop an extent only once what superseded it is sealed | Every truncation would keep its extents until the next roll, although most cannot uncover anything |
| Record with each drop the mark that a recovery must reach | It changes the manifest, and a recovery that falls short must call every older block *lost* or store which ones are |
| **Keep the extent only if an older one has a record of a block whose last sealed record it has** | Chosen |

The block may still read as *lost*, as it does under every option once its fragments have been released. A handle now keeps
the set of blocks that each extent wrote, which is one range for appends. An extent that is kept goes after the next roll,
so their number is bounded by what one extent can supersede.

A full manifest needs that roll at once. Rolling whenever it is full and an extent is kept could go on for ever, because
compaction would empty each new extent in turn. So only a truncation, which a caller must ask for, brings the roll about.

## Evidence

Spin has the three steps, with sealing at any later time or never, and four new planted bugs. The campaign
draws a full etcd. That excuses a deletion, the calls that meet one half done, and a write that found nodes
full. The planted bugs `AResumerWaitsForTheSeal` and `AWriteWaitsForTheReservation` show that it notices the rest.

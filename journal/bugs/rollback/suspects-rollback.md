# Suspects of freeing, rollbacks and old seeds

Each was tried by a model. A stale listing showed, as [W844](bug-W844-stale-listing.md).

## A false hint of a deletion

**It did not show.** A probe in the simulator compared every such hint with etcd as it was sent. All 22,950 of 500 seeds were true.

A node sends one only after its own transaction, which wrote, has found the session's key absent, and an id never returns within an epoch. Hints of another era are refused. In a
secure cluster only a node may send one, and in an open one any caller may delete the session anyway.

## A rollback after two recoveries, or after one onto nodes that are wiped or unknown

An independent test ran 319 rollbacks among 75 recoveries of all sessions, on the real programs. With this release's slots none lost a write. With those of 0.3.0 it found
[L845](bug-L845-second-rollback-after-0.3.0.md), and with unknown nodes that return [L840](bug-L840-late-nodes-lose-a-session.md).

If the recovery's nodes are all wiped, its writes are gone beyond any tolerance. If they are unknown and stay off, etcd and the members may be exactly as they would be without it
([the argument](bug-L31-late-nodes-after-a-restore.md)). Every handle then says that writes may be missing.

## Seeds that were left failing

| Seed | Now |
|---|---|
| History 19003949 | It passes, but is another run by now. Its commit is not in the repository, so the old run cannot be traced |
| 56838365650, 56838333863, history 56838294890 | They pass, which may only mean that their runs have changed |
| 56838314581 | **It still fails.** One node has the last mark, and the recovery keeps its six blocks, while the salvage before it had another length. That fits [the earlier trace](../../runs/long-runs-0.3.0.md). A salvage promises only a prefix, and the checker demands equal lengths. It is unchanged |

## Nodes that grow with each replaced machine

An independent test saw about 10 KB of heap for each machine that was replaced beside a killed `put`. These are measured on four real nodes:

| Load | Growth of a node |
|---|---|
| 500 killed `put --replace` | 600 KiB, and next to nothing after the first 200 |
| 140 machines, each at a new address | About 1 KiB each. `Peers` never drops an address |
| Both together, 90 times | 14 KiB each, and 11 over the last 40 |

So drafts leave nothing behind. Whether the third row levels off is not known, and its cause was not found.

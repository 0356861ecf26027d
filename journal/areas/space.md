# Memory, quotas and eviction

**What holds now.** [The arena](../decisions/space/arena.md) holds only facts that prove themselves, so a crash leaves nothing to repair. [A
witness](../decisions/space/witness.md) outside it proves that the memory is unbroken. Nodes that lack memory choose idle sessions, and
stewards [evict](../decisions/space/eviction.md) them whole.

**What lost.** Keeping an allocator's state in the arena. Dropping single fragments to make room.

**What its bugs have in common.** What frees memory needs some itself. A resume, a truncation, a deletion, a roll or a repair was refused by
a full node or a quota, and so nothing could end the shortage.

<!-- tools/journal-index writes the rest of this page. -->

## Decisions

- [The arena's layout](../decisions/space/arena.md)
- [Evicting idle sessions](../decisions/space/eviction.md)
- [A witness outside the arena](../decisions/space/witness.md)

## Bugs

- [L2: a drain in a full cluster rolled sessions for ever](../bugs/space/bug-L2-drain-of-a-full-cluster.md)
- [H8: a cluster full of small sessions could not resume them](../bugs/space/bug-H8-growing-votes.md)
- [H16: a full cache did not evict after failures](../bugs/space/bug-H16-full-cache.md)
- [H17: former members shrank every quota](../bugs/space/bug-H17-quotas-and-former-members.md)
- [H26: a tenant was told *full* although it had an idle session](../bugs/space/bug-H26-idle-session-elsewhere.md)
- [L29: free memory in small holes took no usual block, and left repair without its reserve](../bugs/space/bug-L29-small-holes.md)
- [H42: the memory of deleted tiny blocks took no large ones](../bugs/space/bug-H42-scattered-headers.md)
- [H49: after one reboot, a full cluster could not resume or delete some sessions](../bugs/space/bug-H49-full-after-a-reboot.md)
- [H130: a tenant at its quota could not truncate](../bugs/space/bug-H130-truncation-beyond-the-share.md)
- [L175: repair stayed stuck on full nodes beside empty ones](../bugs/space/bug-L175-moves-onto-full-nodes.md)
- [H420 and H421: a reader's hold kept its tenant full, and a drain from ending](../bugs/space/bug-H420-holds-under-a-quota.md)
- [H507 and W530: two wrong refusals near a quota](../bugs/space/bug-H507-overwrites-at-a-quota.md)
- [H509: a failed import held up a drain](../bugs/space/bug-H509-slots-of-an-empty-draft.md)
- [H511: repair stalled beside lost blocks](../bugs/space/bug-H511-repair-stalls-beside-lost-blocks.md)
- [H766: a tenant's quota refused its revival](../bugs/space/bug-H766-quota-refuses-a-revival.md)
- [H847: a full cluster does not get ready after the upgrade from 0.2.0](../bugs/space/bug-H847-upgrade-of-a-full-cluster.md)
- [H1321: a commit that can never fit timed out, in place of *full*](../bugs/space/bug-H1321-a-commit-that-never-fits.md)
- [L3018: beside a drain, two racks lose bulk blocks of a nearly full cluster (open)](../bugs/space/bug-L3018-a-drain-takes-the-room-for-repair.md)
- [H3035: a node with millions of records and small holes serves nobody for seconds (open)](../bugs/space/bug-H3035-small-holes-stall-a-node.md)
- [H3050: a reboot, or a flapping rack, stops eviction and expiry (open)](../bugs/space/bug-H3050-a-roll-counts-as-a-use.md)
- [H3055: a mostly empty cluster says *full*, and a small full one says *unavailable* (open)](../bugs/space/bug-H3055-full-and-unavailable-are-mixed-up.md)
- [H3061: a small cluster does not make use of the racks that answer (open)](../bugs/space/bug-H3061-small-clusters-leave-racks-unused.md)
- [H4006: a cache of sessions with snapshots says *full*, and evicts all of them (open)](../bugs/space/bug-H4006-evicting-sessions-with-snapshots.md)

# One rule for freeing

Repair frees a copy only if its slot keeps another, or the record has its n without it. One pure function says so
(`repair/scan/freeing.h`), and a swap that takes a node out of a slot needs a clearance that is built from it.

## The problem

Repair freed needed data five times: [L17](../../bugs/repair/bug-L17-verify-before-a-move-ends.md), [L80](../../bugs/repair/bug-L80-trim-after-a-wait.md),
[L157](../../bugs/repair/bug-L157-retirement-after-a-wait.md), [L187](../../bugs/repair/bug-L187-corruption-before-a-late-swap.md) and
[L197](../../bugs/repair/bug-L197-silent-spare-given-up.md). Each time the plan had decided from a scan, and the fix added a field that said what to check again, and when.
A change to a slot had four such fields, three masks fed them, and three places checked them. Every new path had to remember all that, and `end_shortages` had not.
The journal still described races that were left. `clearance_test.cc` now has them:

- Other nodes lose their memory, or their fragments go bad, while one is slow to verify.
- Fragments go bad after the pass has rebuilt their block, which had counted as a check.
- A slot with four parked nodes drops a fifth silent one, which has the fragment.
- A swap waits for etcd, loses to another write, and is sent again on the old evidence.

## The options

Only the chosen one was built, so the rest is reasoned.

| Option | Why not |
|---|---|
| Judge on the scan's listing, and confirm it before the swap | That is the old design. A retirement right after the tasks has no listing to rest on, so each repair would take a fourth pass |
| Have all the extent's nodes verify before every retirement | Simplest. But the loss of a rack would checksum every extent that it touches, where a copied slot needs only its two nodes |
| Park the node first, and drop it in a later swap | The last swap has the same race, and etcd gets one more write |
| **List anew just before the swap: the slot's nodes first, and all only if that proves too little** | Chosen |

The plan now only proposes. `swap_slots` compares the two manifests, and asserts that every node which disappears has a clearance, so no path can
forget it. A mistake in the plan then costs progress and no data. That happened at once: the first version took three dead holders for slots that were to
become vacant, and kept proposing to drop a parked node. The clearance refused, and a test of progress found it.

A slot whose list of parked nodes is full now waits, and its blocks are rebuilt on the spare slots. Dropping the node once each block is verified to be
readable would repair a little sooner. It was not built, because it would be the one exception that frees a copy which a block lacks.

The same function lets a move be called off if its blocks are whole without the new node. Before, a full holder and a full successor that
each had a fragment which the other lacked kept a session stuck for good (`FullTargets`, once a change of timing had led there).

## What it costs

A retirement lists the slot's new node once more, and it now comes after the pass's tasks. If a spare slot was lost too, all the extent's nodes list and
checksum theirs, which the rebuild used to stand in for. That is 17 messages on top of 289 in the repair of a session of 8 MiB after two racks (simulated).
The first version also had the new nodes adopt their slots again, and always ended with a round of confirmations. Both were needless, and took 19 more.

## What remains

Something is always checked last. A copy can fail after that, while the release or the swap is on its way, and a write that etcd has received cannot be called
back. The record was whole at that check, or kept as many copies as it had, so this is a failure like one just after the freeing.
A swap gets a new clearance only once for having waited, or a busy etcd would keep every move from ending.

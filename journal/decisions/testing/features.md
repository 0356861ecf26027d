# A seed draws its features, beginning with disks and power cuts

**The problem.** The simulator had six modes that excluded each other. The main campaign had the strongest oracle, with rival clients, commits, eviction, expiry and maintenance, but no disks. The runs with disks had one owner for each session, and no operator. So no run had ever put two resumes on one disk.

**The choice.** A feature is a test of a seed's configuration, such as "has commits". `--with` and `--without` draw again until the tests hold, so no drawing code knows of the flags. Disks come from a random stream of their own. The checks read a node through one function, `stored_by`, from its arena or its disk.

| Option | Why it lost |
|---|---|
| A quarter of the seeds get disks *in place of* their run in memory | 73 planted bugs must be caught within the first 2,000 seeds, and some scenarios name a seed. So such a seed runs twice. In 42 of 42 seeds without disks, all counters stayed the same |
| A flag for each feature, which each drawing function heeds | Every function would have to keep its count of draws, and to know which features imply others |
| A power cut excuses what it does in memory | Then a revival that never comes, or a lost write, passes. It excuses only silence |

**What it shows** (simulated). A run with disks takes about 0.3 s of one core. 2,000 of them had 4,300 power cuts of the site and 7,100 revivals. None gave a wrong answer, or lost anything within the tolerance. They found [H1320](../../bugs/disks/bug-H1320-resumes-duel-on-slow-disks.md). With power cuts forced, the two planted bugs that answer before a commit are caught within 75 seeds, by the answers alone.

**The first form was not merged** (commit 2c8dd31f). It excused a timeout beside four rivals and 100 ballots, for H1320, and an independent reading called that a weakening.
A cap of three rivals did not avoid the bug either: in 1 of about 1,500 runs an old resume starved behind a stream of new ones. So the checker has no excuse. Overlapping
resumes on disks are the feature `duels`, which a plain campaign leaves out and `--with` runs. That form's watch of revivals went with the revivals, when votes became cold.

## Forks and rollbacks in the same oracle

| Question | Options | Chosen, and why |
|---|---|---|
| What is a snapshot to the model? | (a) The blocks that the handle showed. (b) Every state that the model allows during the call, of the length that was answered | **(b).** With (a) the oracle would believe the code that it tests. Reading narrows the states, and only a snapshot with one left is forked or rewound to |
| Who judges reading it? | (a) A checker of its own. (b) A second oracle, whose model never changes | **(b).** Streams, restores, versions, timeouts and verdicts of loss come with it |
| What may stay in the nodes? | (a) The records that the system's own walk keeps. (b) Blocks with the checksum of one that the models still need | **(b).** It shares no code with the system. It cannot see a needless second copy of a needed block |
| When is etcd rolled back? | (a) Among the faults. (b) After them, to a backup made under load | **(b).** Nothing is then excused. The model would otherwise need sessions that come back in part |

The first 200 runs found W1820, and that writes behind a failed rewind said *not found*. Later ones found a snapshot that was listed and then called *fenced*, and a
salvage that was shorter than its recovery. A run with forks takes about three times as long as one without (simulated, on a busy machine).

**What it catches** (simulated, one run each). Of 17 planted bugs of forks, eleven failed within 40 seeds of `--with forks`. Six passed some hundreds. A fork that follows its snapshot's
drop was among those, until a fault held etcd's transactions back for up to 50 s: it then failed in 2 of 88 seeds. That fault's long rounds also found H1821. Scenarios catch the cut of a
recovery and the sparing after a rollback. No seed has caught a late snapshot that is listed again, a drop of extents that leaves the horizon, or a retired session's steward that
is behind a snapshot, so those rest on the models and the unit tests.

What the oracle had to learn:

- A rewind can write a block and leave its version as a follower last saw it. So after a rewind a follower may name such a block.
- Generations of a name may recur once a rollback has undone its session, as the guarantees say.
- A snapshot that a rollback brings back may have lost blocks, but never has wrong ones (F7).
- A node that has missed a move keeps that slot until its sweep, which may take more than three minutes. So the check of freeing first waits for that.
- A parent whose end was lost was not repaired until it was recovered or deleted. That allowance went with [L1853](../../bugs/lifetime/bug-L1853-a-parents-lost-end-hid-its-snapshots.md).
- A full etcd keeps a rebooted node with a disk from voting, since it cannot take the stamp (R17). The guarantees did not say so. Up to 0.3 such a node had no vote at all, and a revival needed a write too.
- An old disk may bring a lost block back, as an old arena may.

**What is left.** `--disks`, `--heirs`, `--drafts`, `--rollbacks`, `--wear` and `--histories` are still runs of their own.

- *Drafts* need a step in the model that deletes and creates at once.
- `--rollbacks` also goes back during calls, more than once, and under etcd's old id.
- `--disks` can go once the campaign looks into the disks at each acknowledgement, gains disks node by node, has drives that ignore flushes, and puts back copies that are younger than the last stamp.
- With disks, the campaign leaves out arenas that are too small for a fragment, and blocks of the greatest size.

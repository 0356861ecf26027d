# Recovering a session, and life after a loss

**`recover` opens its extent in the swap that seals, and keeps only writes that provably follow each other. Compaction goes on around
whatever is lost.** The options were compared by reasoning, and [the model](../testing/model.md) checks the first two choices.

Copying a salvaged session into a new one would have needed no new rule, but needs the memory twice and cannot keep the name in one step.
At first `recover` reserved a successor as a roll does. With four reserved already it went on in the fourth, and did not fence an owner there.

| | why not |
|---|---|
| Refuse when four are reserved | Only a roll clears reservations, and a lost session cannot roll |
| Keep a fifth reservation for recoveries | One recovery that is cut short uses it up |
| Let a recovery replace a successor that it has closed | Two recoveries can replace each other's for ever |
| **Open the new extent in the compare-and-swap that seals** | Chosen |

Two closed marks of different lengths can name one successor, so following the one that is remembered could leave a hole.

| | why not |
|---|---|
| Deduce it from the successor's marks and records | Record numbers start again in each extent, and an overwrite changes no length |
| Never let two closed marks name one successor | A proposer cannot see a mark on a minority, so each attempt would use up one of four reservations |
| Follow only a mark that a majority remember | It discards the successor's writes in the far commoner case that the mark is right |
| Record the whole final mark in the successor, and seal at that | The headers between the marks are usually gone too, so earlier blocks would read as *lost* (R9) |
| **Record the final mark's last run in the successor's marks, and follow only if it matches** | Chosen |

Following unless the entrance differed was wrong too, since an owner can first write to an empty successor after the recovery has looked.

## Extents that were dropped

If only the open extent had superseded a dropped one, and a recovery lost that, an older record of the block counted again.

| | why not |
|---|---|
| Drop an extent only once what superseded it is sealed | Every truncation would keep its extents until the next roll, although most cannot uncover anything |
| Record with each drop the mark that a recovery must reach | It changes the manifest, and a recovery that falls short must call every older block *lost* or store which ones are |
| **Keep the extent only if an older one has a record of a block whose last sealed record it has** | Chosen |

## Compacting around a loss

Compaction stopped at the first block that it could not read, so a session with 70 KB of blocks filled 14 nodes of 112 MiB.

| | |
|---|---|
| Move a record that says *lost*, and drop the extent | The smallest session. But silent holders may return, and *lost* is never stored (R11) |
| Move the readable blocks out, and keep the extent | It frees nothing, because headers go only with the whole extent |
| Choose victims at random, so that some attempts succeed | No state, but with many lost blocks most handles would wait for a read that fails |
| **Pass the extent over, and do not count it as due** | A session keeps at most the extents that it had at the loss |

While a gap hid a block, every resume waited 3 s for it. A listing now ends once all holders have answered. Asking that no outline name a
missing record failed in 15 seeds of 1,500, because a header can outlive the link to its run.

A slot stores that a recovery has ended its vote as a flag. A closed mark in its place would have needed an invented ballot, which a
salvage would have preferred to real ones. Drops, changes of holders and releases state the count of recoveries that their sender knew. A
release does not pass through etcd, so a late one can still make a block *lost*; to prevent that, a recovery would have to reach every holder.

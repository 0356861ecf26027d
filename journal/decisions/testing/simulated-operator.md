# An operator in the simulator

The campaign now has [an operator](../../../docs/testing/simulator.md#the-operator), who obeys only the documented signals and
whose acts excuse no loss. On the old code it finds all six defects of maintenance that had been found before, and it
has found more since. All figures are simulated.

## The problem

A million seeds had passed over defects that cost every session on real processes, such as replacing machines in turn.
The nemesis could not find them. It stays within a budget of racks, and whatever it does counts as an excuse, whereas an
operator touches every rack and is entitled to lose nothing. The only such procedure was a reboot in turn.

## On the old code

These are seeds 1 to 2,000 on the system of `c66b8df`, with `/readyz` as the only signal, since there was no other.

| procedure | seeds | failed | the defect |
|---|--:|--:|---|
| reboot, as before | 234 | 0 | |
| replace under new names | 45 | 37 | a new node was ready at once |
| change the arena, and go back | 56 | 41 | the old witness said that no repair was needed |
| resize | 61 | 6 | ready while repair had no room |
| drain | 59 | 37 | 36 times a frozen node was called empty, and once the drain never ended |
| rename | 55 | 55 | a node never got ready |
| move to another rack | 47 | 42 | two slots of an extent in one rack |
| wrong cluster | 56 | 52 | the node founded a new cluster |
| change the address | 40 | 0 | |

Planted bugs bring five of the six back. The rename has none, because it now has two cures and a planted bug changes one line.

## What else it found

[Bugs](../../bugs/testing/bugs.md) has each with its test: the drain that never ended, a "safe to stop" at the end of a grace, a client
that kept asking one dead gateway, and a refusal that outlasted its documented way out. The second was in the new definition of safety, and lost bulk blocks in 3 of 58 seeds
that replaced machines.

It also showed that a drain stuck for good below 14 racks if the new rack had started first, because new extents took a
wider code that used both. At first only the advice was changed. Now an extent may leave one slot vacant. These options
were compared by reasoning:

| Option | Why not |
|---|---|
| Always keep a rack out of the code | Every small cluster would need more memory |
| Widen only if a rack is to spare beyond those at the founding | Nobody knows when the founding ends |
| Encode the data again | Only an owner can write records |
| **Rebuild the slot's fragments on the spare slots, and leave it vacant** | Chosen. It also lets a cluster shrink by a rack |

## Choices

- **After the faults, and not among them.** With both at once, a loss could be either's fault, and the ledger would have
  to excuse it. So maintenance on a cluster that is still failing is left to scenarios.
- **One signal in each seed.** An operator who waits for both would hide a defect in either.
- **`status` is compared with the arenas.** Switching one rack off too early loses nothing, so only a direct check sees it.
- **The operator follows advice.** The first version only waited, and 9 of 6,000 seeds waited for ever behind a session that
  faults beyond the tolerance had left without a majority. It now forgets dead nodes, and deletes lost sessions that hold
  up a drain, so those ways out are tested too.

## Fresh seeds

Of 1,500 seeds from 30,000,000, one failed, and that was the check's mistake. A node had confirmed a fragment and was
moved to another rack before its reply arrived, so the fragment was counted there. A packet now carries the rack from
which it was sent.

Of 2,900 more, three failed. [Bugs](../../bugs/testing/bugs.md) has the cures of 30003062 and 30004331, which were the system's. In 30004050
the operator replaced every machine that an idle client knew, because the one that it spared had been added later. No
client can survive that, so the documents now say to keep a seed, and the operator spares one of the first nodes.

| code | seeds | from | failed |
|---|--:|--:|---|
| `c5efb15` | 12,000 | 40,000,000 | 40004410: lost votes were awaited ever longer. Cured |
| `bd08b86` with the two cures | 12,000 | 41,000,000 | |
| three builds up to `a1cd73b` | 24,000 | 42,000,000 | 42012231: `ok-to-stop` missed a session between two stewards, and a block was lost. Cured |
| `1285570` | 26,000 | 43,000,000 | the two below |
| `1285570` | 6,000 | 44,000,000 | |
| four builds from `16ac4a5` on | 80,000 | 51,000,001 | 51077200: a salvage never ended. Cured |
| three builds from `c8eb695` to `dca1112` | 58,000 | 51,080,001 | |

| seed | failure | cause |
|---|---|---|
| 43012659 | an `open` times out after 10 s | The system's. [Bugs](../../bugs/testing/bugs.md) has the cure |
| 43017553 | a handle counts as listed and lacks headers | The check's. Faults beyond the tolerance destroyed headers of blocks that had been overwritten, and the gap outlasted the forgiving of those faults. Headers that are then in no arena now stay excused, and no others |

One oddity was left. A peer that has lost one Get and answers pings counts as silent between the pings, until the call is
declared lost. That costs time only, and a crawling link looks the same, where passing the peer over is right.

# L3001: a long session was not repaired while its owner wrote

An independent test of the core's limits, by a model, found it in `39d4699b`.

**How it showed.** A session of 300,000 small blocks lay on 16 racks of five nodes. Two racks failed, and the owner went on appending 3,000 blocks a
second. A third rack, 100 s later, cost 12 to 84% of the old blocks, and 33% just before this fix.

**Cause.** A roll drew new nodes in each rack, so most rolls changed the steward: 25 of 30, simulated. The old steward's pass was dropped at its
next task, and the new one began at the newest extent. Once the healthy extents took longer to scan than a steward lasted, nothing older was reached.

Snapshots did the same to a steward that stayed. A scan that met a short record gave up if any snapshot had been removed since it began. With
`keep_last` that is so every 2 s. That hit racks that came back empty, and was found by reading the code for this fix.

**Fix.**

- A steward that has been succeeded finishes its pass. That alone cures the loss.
- A roll asks the steward's node as one of the two in its rack, and keeps it unless the other is emptier by 10 to 30% of its memory. Otherwise
  each roll would start one more scan of the whole session, and no steward would last long enough to allow a stop.
- A removed snapshot ends a scan only if an old version seems lost, or the log has a gap or no known end. Only then could a release change the verdict.

**What failed.** At first the steward's probe was awaited for 5 ms, like any second choice, and it still changed at 5 rolls of 30. It now gets the whole timeout of a probe.
The scenario's first form passed with the old rule for snapshots, because its writes outran the rolls and left only six extents. With forty, repair
takes 30 s beside an idle owner and 20 to 38 s beside the busy ones (simulated, with round trips of 40 ms). So the second wave comes after at most 60 s.

**Tests.** `BusyOwner.*` and `Works/BusyOwner.*`. Each of the three changes has one that fails without it. Those with truncations passed before too, since a
truncation waits for the steward's verdict.

**On real processes,** the 80 nodes had three cores of a machine that other work kept full.

| Code | The machine's load average | Outcome |
|---|--:|---|
| This fix | about 330 | Nothing lost, but repair had not ended after 100 s |
| This fix | about 380 | **Failed twice.** One run lost 89%. In the other a batch took 5 s, and the first scan never ended |
| This fix | about 200 | Nothing lost, after 61 s |
| With [L4007's](bug-L4007-snapshots-starve-repair.md) too | about 240 | Repaired after 28, 31 and 36 s |
| The same, with an idle owner | about 440 | Repaired after 51 s |

So no work is thrown away now, but nodes that are short of cores can still be too slow, because nothing is rebuilt until one scan of the whole session has ended. Both fixes together were not run
beside a busy owner at the highest load.

**Cost (reasoned).** The steward's node takes that rack's whole share of a session, as on racks of one node, until it is a tenth fuller than others. A steward that hangs
delays one roll by 100 ms. An old steward and a new one may rebuild side by side for one pass.

[What still starts over](../../decisions/repair/work-that-starts-over.md).

# Campaigns and reviews before release 0.4.0

Somebody who wrote none of the product ran the simulator on fresh seeds, traced every failure, and read the latest changes. All figures are simulated. No run lost data or gave wrong bytes.

## The runs

All runs with `--with` but the first also had `--without duels`.

| Build | Kind | First seed | Seeds | Failed |
|---|---|--:|--:|--:|
| 11f5197d | The plain campaign | 9100001 | 3,000 | 0 |
| 11f5197d | `forks,commits` | 7500001 | 1,000 | 1 |
| The same, with W1980's fix | `forks` | 9200001 | 3,000 | 2 |
| The same | `maintenance`, without forks | 9400001 | 250 | 0 |
| 1448be01 | Histories | 9500001 | 1,000 | 0 |
| 805099be | `forks,losses` | 9600001 | 1,000 | 8 |
| 63c62117 | The plain campaign | 9700001 | 2,000 | 1 |
| 63c62117 | `forks,losses` | 9601001 | 1,500 | 0 |
| 63c62117 | `--disks`, `--rollbacks`, `--wear`, `--drafts` and `--heirs` | 9800001 | 400, 400, 300, 500 and 500 | 0 |
| 04612600 | `forks,rollbacks` | 9900001 | 800 | 7 |
| 6b11b9f3 | The plain campaign | 10000001 | 2,000 | 0 |
| 6b11b9f3 | `forks,power-cuts` | 10100001 | 500 | 0 |
| 6b11b9f3 | Histories | 10200001 | 400 | 0 |
| 6b11b9f3 | `forks,losses,drains` | 10300001 | 900 | 0 |
| 6b11b9f3 | The plain campaign | 10400001 | 3,000 | 0 |

## The failures

Each of these seeds passed once its cause was mended. Seeds 192 and 380 come from other runs.

| Seeds | Whose | Cause, and what has changed |
|---|---|---|
| 7500760 | Both | [W1980](../bugs/lifetime/bug-W1980-a-snapshot-was-dropped-before-its-answer.md). **An allowance:** a call may take a second snapshot if its first may have been dropped |
| 9600112 and five more | The product's | L1853's fix put copies beside an open extent's holders. A live copy then counted as its dead holder's vote that might yet come, so an open never got its verdict |
| 9200112 | The checker's | Repair kept a dead holder for a lost block that only forks had. **An allowance:** it may, in an extent where a snapshot's block really has too few fragments |
| 9200887 | The operator's | It never forgot a renamed node's old name, so a lost session could not expire. It now does, as the documents say |
| 192 | The checker's | A commit that could never fit sought room, and would have said *full* at its deadline (H1321). Its handle was closed first. **An allowance:** that is no timeout if some node has just refused for lack of room |
| 9600686 | The checker's | A salvage knew its end only from a dropped snapshot, which was removed before the recovery. **An allowance:** their lengths may then differ, if the recovery says that writes may be missing |
| 9900215 | The checker's | Two nodes had restarted while etcd had no majority. **An allowance:** they count as out while they refuse for that reason, as the guarantees say |
| 380, 9701349 | The checker's | It missed an expiry after a recovery. The first cure then took a deletion that a rollback finishes for an early expiry |
| 9600496 | The checker's | It crashed on a deletion in an extent that etcd had yet to record as open |
| 9900190 and five more | The workload's | Its owner had a read-only token, with which a snapshot is now denied at once (W1961) |

A second reader checked each of the five allowances, and the first two were then narrowed at that reader's word. Two are still wider than their causes: any node's refusal excuses the closed write,
and the recovered session may have any length that keeps its snapshots.

**Seeds 7500336 and 7500480** had said that a commit ends *lost*. Both are the workload's mistake that 834554cc mended. With that commit taken out they fail again, as do 3 more of 300 runs of life after a loss. The error is the
documented refusal to overwrite a hidden block without a class. With it, all 300 pass.

## What was read

| Subject | Result |
|---|---|
| The order of handshakes | A handshake's turn and its limit cancel each other, and a closed connection runs neither. It was only read |
| Compaction of extents that snapshots name (H1855) | A move supersedes a record that the snapshot keeps (F2), and only the drop waits. With compaction made twelve times as eager, 300 runs with forks emptied 253 such extents, and passed |
| Relays | Only the reader's checksum vouches for a block. Two bugs are now planted. The campaign caught one in 8 of 185 runs with relays, and a scenario catches the other. |
| The engines' versions of weights, and `erase` | No order of an update, a reset and a statement was found that stores under a wrong version, short of a false statement. SGLang's guide now says that an update in parts states it *only* with the last. No engine was run |
| Repair under a lost end (L1853) | A slot that is adopted anew neither votes nor testifies, so no recovery is called exact because of a copy |

## Changed tests

- The test of stewards that disagree about flapping keeps its assertions, and now holds back the news that could end the disagreement. So it is stricter.
- The deleted test of the scheduler was of a share that no longer exists. `burst_test.cc` tests what took its place.
- The upgrade's test waits for an arena's lock only after 0.3.0 and earlier, which have H916. It asserts the same.
- Three tests have more memory than at 0.3.0, because the reserves grew, and one expects an entry of 48 bytes in place of 32. `late_task_test.cc` needs its low cap, since slow nodes are now judged under a high one.
- `rollback.h` and the audit give `--without-newer-nodes` by themselves, and so would miss a needless wait for it. `--rollbacks` would not, since it allows no flag.
- The histories excuse a block only if a trim that was held since before the fault takes its last needed fragment.
- The test of H907 excuses a timeout only with that bug's symptoms, and still checks every block. It is the one that pytest calls "xpassed", since the bug seldom shows.
- The random graphs' stories were not read again.

## The known issues

Each of the 16 has a marked test, and each bug that the journal calls open is among them. Four entries were still called open although their bugs were closed (L140, L226, W242 and H1321).
[Three faults on many machines](../../docs/operating/scaling.md#on-47-machines) have neither an id nor a test.

The campaign's excuses for timeouts, for a full etcd and for late freeing each match a line of the guarantees or of the guide to forks, and that for L1853 is gone. [Two older ones](campaigns.md) are still wider than the promises.

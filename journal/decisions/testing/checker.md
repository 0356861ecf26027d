# Checking histories without a search

**The checker builds the one order that a session's writes can have had, and judges *lost* by a ledger of what the arenas and etcd held.** Porcupine is
a second opinion. Three earlier rules inferred what the ledger now records, and each had both false alarms and holes.

Porcupine searches for a legal order, which can take exponential time, says only "illegal", and knows nothing of *lost* or racks. But
the order is nearly known: one owner at a time, and unique content in every block. So `lab/check/log.py` builds it directly, and names
the call that is wrong. A million calls took 18 s, and 27 s with Porcupine. Of 1,647 doctored random histories that Porcupine rejects,
the checker alone misses one, which was not looked into.

## Whose failure excuses a loss

Only the block's own holders count, but a dead node cannot be asked what it held. Having clients record the holders would trust the system under test,
and listing everything every few seconds would disturb the latencies. These rules lost:

| Rule | Why it failed |
|---|---|
| List everything before and after, and a session when it is told *lost* | It never saw a fragment that repair added and a fault took between two looks. It also took headers that repair had copied for holders: 49 and 53 false alarms in two runs |
| Also list each victim's arena at the fault | It judged a block by its index, which the application may have replaced: 7 false alarms in a soak's 1,348 answers |
| Infer an unseen record from its neighbours in the log | A second reader fooled it with three doctored records, and a third soak failed on answers that its record could not settle |

To compare the last two, blocks were hidden from a look and given a *lost* answer. "Now" is the third rule with that reader's holes closed.

| the hidden look showed | blocks | by index | by record | now |
|---|---|---|---|---|
| fewer than k, beyond the tolerance: excused | 1,511 | 536 | 1,165 | 1,130 |
| k or more, within it: excused | 2,718 | 722 | 408 | 260 |
| of those, not excused by index | | | 184 | 98 |

## Evidence in place of inference

Each repair of those rules added a guess. So one process now reads all arenas' tables about eight times a second, for a quarter of a
core, and another notes every manifest. [The rule](../../../docs/testing/history.md#when-a-read-may-say-lost) reports none of 5,973 real
*lost* answers. In doctored records of a harsh soak, it reported all 3,648 answers whose excuse had been struck out, 8,290 of 8,512
after a wrong trim, and 19,843 of 20,000 good reads that were turned into *lost*. The misses that we read fell into or just after an
outage beyond the tolerance. An independent review got scripted records past it in seven ways, each now closed with a test.

The old rule is that of 24634cb. These are good reads turned into *lost*, and then bugs planted in real runs:

| period | reads | old rule excuses | ledger excuses, before and after the review |
|---|---|---|---|
| no node out | 38,380 | 771 | 0 |
| some node out | 38,052 | 3,423 | 178 |

| the build | blocks answered *lost* | old rule reports | ledger reports |
|---|---|---|---|
| as it is | 79 | 0 | 0 |
| acknowledges bulk writes on 9 slots | 78 | 21 | 78 |
| trims one fragment too many | 293 | 175 | 289 |
| never reads slot 9 | 181 | 155 | 155 |

## Lost resumes, and which extent they were about

Taking the open extent from the inspector's nearest look made 66 of 206 *lost* resumes false alarms, because the session had rolled by
then. To compare rules, such answers were invented at random times in six records. The chosen one reports none of 3,753 real ones.

| rule | wrong answers excused, in four records (8,054) | in all six (11,493) | right answers reported, in all six (5,067) |
|---|---|---|---|
| the nearest line of the inspector | 166 | 197 | 931 |
| also an extent sealed in the call's last 5 s, if it had no majority | 225 | not tried | not tried |
| only what was unsealed at the answer (chosen) | 0 | 0 | 5 |

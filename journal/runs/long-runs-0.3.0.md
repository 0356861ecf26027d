# The simulator's long runs before 0.3.0

All ran on `7f13f3ad`, from the fresh seed 56838285000.

| Run | Simulated hours | Failures |
|---|--:|--:|
| 100,000 seeds | 4,985 | 3 |
| 10,000 histories | 1,482 | 3 |
| 5,000 seeds with disks | 262 | 0 |

In all six, more had been destroyed than the tolerance covers. Histories 56838287328 and 56838291796 left a block unrepaired, which is [H511](../bugs/space/bug-H511-repair-stalls-beside-lost-blocks.md).
The other four were traced by reading their messages. In each the checker demands more than the documents promise. **The checkers were left as they
are,** so these seeds still fail on that commit.

| Seed | Complaint | What happened |
|---|---|---|
| 56838314581, 56838365650 | A recovered session is not as long as the salvaged one | The only nodes with a mark had just started, and refused the salvage until etcd had admitted them. The recovery, 0.3 s later, waited for them and found their marks. A salvage promises only a prefix |
| 56838333863 | A block is lost with no rack out | Bits were flipped on all three of its nodes in the first round. The last copy could still be read after that round, and 2 s later its node dropped it as damaged. By inference the flip was in its entry, and not in its bytes. The checker had seen the block, so it forgave the round and then missed it |
| History 56838294890 | `ok-to-stop` says yes while a block has no margin | The block was lost, with two of its holders down. It would have come back with both of them even after the stop, which is the rule. One returned a millisecond before the answer, and the checker counted that one but not the other |

## Earlier runs

45,000 seeds, 5,500 histories and 5,000 seeds with disks ran on the commits before. Seed 41103209977 found [H510](../bugs/verdicts/bug-H510-a-proof-with-an-old-view.md).
History 24228284403 called a session wrongly cut short, but its operator had forgotten nine living nodes after the rollback. The checker now counts that as a loss.

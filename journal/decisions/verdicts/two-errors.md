# Two errors for a loss

## The problem

One error, *lost*, had to serve two callers. One erases on it, so it must never be wrong. The other wants to stop waiting, so it must come soon.
A flag, `may_return`, told them apart, but `except Lost` caught both. So the system tried to make even the flagged answer true, by telling dead nodes from
unreachable ones: presumption by gossip, vouching with learned pauses, a roll call in etcd, and a sample of racks. That cannot be known.
[W63](../../bugs/verdicts/bug-W63-first-long-pause.md) and [W64](../../bugs/verdicts/bug-W64-cut-off-with-etcd.md) each have two runs that look the same and demanded different answers, and
[H105](../../bugs/verdicts/bug-H105-sixteen-survivors.md) waited for evidence that never came. The unflagged answer was not final either ([W198](../../bugs/verdicts/bug-W198-former-holder.md)).

## The choice

*Lost for now* says only what the client has seen, so a clock is enough. *Lost* is proved by asking everybody who could have a fragment.

| Change | What it gains by itself |
|---|---|
| A second error, which is no subclass | Silence can no longer reach code that erases: W63 and W64 |
| Giving a holder up after 10 s in any case | With 16 of 100 racks left, under 11 s in place of 30 or more (simulated): H105. The roll call and the sample go, some 500 lines |
| Former holders in the manifest | W198. It costs 8 bytes for each move, and at most 34 for a slot |
| Asking all holders once more, and "I am rebuilding it" as an answer | [W241](../../bugs/verdicts/bug-W241-lost-beside-unfinished-moves.md) |
| A read remembers who has said no, and does not wait for forgotten nodes | [H240](../../bugs/verdicts/bug-H240-no-verdict-on-a-damaged-block.md) |
| A slot that has testified refuses stragglers | A hedged write's late Put cannot be the k-th fragment |
| A forgotten node erases its fragments | `forget` is proof for blocks too |

The limit is 9.5 s, which leaves the check of the manifest half a second. With most racks out the verdict still took 11.1 s (simulated). I blamed the limit, but the
trace showed 2 s spent on dead gateways. A client that misses most nodes now begins with the gateway that it has heard last.

## Vouching stays

I expected to delete it, and did, in the commit "Call a block lost only with proof, and lost for now after ten silent seconds". The flooded links did not allow that.
Two racks are dead in each test, and reads need a third. These are the outcomes of the reads, from one run each:

| Test | No vouching | A flat 10 s, which is the most that vouching can give | Never giving up |
|---|---|---|---|
| Real, 200 kbit/s, 96 reads | 53 ok, 43 lost for now | 53 ok, 43 timed out | 63 ok, 33 timed out |
| Real, 1 Mbit/s, 192 reads | 152 ok, 40 lost for now | 176 ok, 16 timed out | 136 ok, 56 timed out |
| Simulated, one queue of over 30 s, 512 reads | 176 ok, 336 lost for now | 176 ok, 329 lost for now, 7 timed out | 176 ok, 336 timed out |

On real links readers mostly get a byte within 10 s, but not within 3, and gossip presumes the holder dead. So something must veto the early verdict.
Even with vouching, 7 of 17 later runs at 200 kbit/s had *lost for now*. The two that I timed had it after 27 s, when the client was dialing the holder anew.
In the audit's flood, the reads that need a link of 100 kbit/s with a queue of 16 s end as *lost for now*, after 9.4 to 20 s in one timed run. The audit therefore counts that rack as
failed, and requires a wait of 9 s. With queues of 8 s, three runs had only *unavailable*, and the audit allows no more there.
A flat 10 s would need neither vouching nor gossip, but every real failure would take 4 s longer to report, and power.toml allows 8 s.
Vouching now only selects the longer wait, so its learned pauses have gone. In the simulated test waiting helps nobody: the same reads succeed under every rule.

## Other ways to make *lost* final (reasoned)

| Option | Why it lost |
|---|---|
| Record the verdict in the manifest, and its revision in the mark | It alone covers old arenas. But a read would take a ballot and write to etcd, and every later read would have to check |
| Only the owner says *lost*, by a record in the log | Readers would never hear it |
| The reader frees what is left | A read would destroy data. Three nodes that start with a wrong `--arena` would be enough |
| A former holder erases the slot when it gets it again | A handle with an old manifest still reads from it, and it destroys the only copy |
| Count a silent node as one fragment, as before | It may have decoded the block for repair. W241's trace shows a node that offered fragments 12 s after the loss |
| Every forgotten node erases | A new machine that takes an address forgets its predecessor with no operator. Such a node keeps its fragments, and is no proof |

The price of the proof is that one dead node which was never forgotten keeps a block at *lost for now*. That errs on the safe side.

## Wrong guesses

A hidden block looked easy: if no holder has the header, it is lost. But the gap may hide nothing at all of a block that has an earlier record, and a handle
that saw the headers knows that and reads it. So only blocks with no record left are *lost*.

My first proof asked each node once. A node said no, then fetched a fragment from a rebuild, and that rebuild had ended when its own node was asked again.
The new test showed it. So a proof takes two rounds, the second without any rebuild.

My first test of H240 passed without the fix. A sharper one showed that the last round of questions waited for the same nodes all over again.

That proof still left three ways back for a lost block. [ways-back](ways-back.md) closes them.

## A verdict from an old manifest (H440)

In history 23494947677 a read said *lost for now* 1.7 s after repair had named a new holder that made the block readable. The manifest had been
read before the last round of questions, which waited seconds for a silent node. After such a round of over a second, the reader now reads the manifest again.
`Verdict.IsNotGivenIfRepair*` failed before.

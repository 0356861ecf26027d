# W4: a flooded link made readable blocks *lost*

**How it showed.** Two racks were dead, and many clients read from a third whose link was slow. Up to a third of the reads
ended *lost*, although that node was sending at its link's full rate. The outside review of `0f9f5e8` found it, and the
guarantees had been weakened to admit it. The campaign's limited links never queue for seconds.

**The cause.** A block is lost when both the reader and the gossip have heard nothing from a holder for some seconds (R11).
Behind a queue of 8 s both are true, while other readers get its bytes. And only a complete answer counted as a sign of
life, which on such a link takes seconds by itself.

**The fix.** Any bytes from a peer now count, which the transport reports. That alone does not help a reader whose turn has
not come, and who sees exactly what a frozen node would show it. So a process that gets late bytes vouches for their sender
to another node, and so does a node that the sender polls. Gossip carries that as a counter in the suspicion, and no
gateway gives the member up for the next 5 s. Only the verdict *lost* changes. The member still counts as down for placement and
repair. Simply waiting longer was rejected, because it would delay every true verdict, and a longer queue would defeat it.

**What remains.** If a link is filled by traffic that is not ours, and delivers nothing of the node's to anybody for 5 s, the node cannot
be told from a frozen one.

**Tests.** `SlowLink` and `FloodedLink` in the simulator, the latter with a holder that then dies and with a client that
lies. On real processes: `slow_link`, `third_is_slow`, and the audit's new scene `flood`.

**The cost** (reasoned). A process sends one small ping a second for each peer that answers it a second late, from its
budget. A suspected node that is alive causes up to two rumours a second. A dead node is given up as soon as before, unless
a tenant lies about it. That can turn *lost* into *unavailable* for everybody, for the first two minutes after the death.

## The second fix

**How it showed.** On a busy machine, `test_a_truncation_beside_dead_and_slow_racks_fails_or_makes_the_window_critical` still failed in four runs of 13.
With every vouch and verdict logged, 6 runs of 46 showed the bug. Each block that stayed bulk had been called *lost*, after 5.1 to 8.2 s without a vouch.
No read of a truncation failed in any other way.

**The causes.**

1. The link delivered nothing that a process could read for that long, although it was sending all the time. One packet of 64 KiB takes it 2.6 s,
   and two or three in a row brought nothing new. TCP was retransmitting, and dials and connections were timing out.
2. A client that did get bytes could not pay for the vouch, because its waiting reads had drained its budget. That was so for 81 vouches of 436.
3. A vouch that came just before the suspicion was dropped. The next one often came after 4.6 s, and the holder was presumed dead from 4.4 s on.
4. A quick answer caused no vouch, even if the holder had owed other answers for seconds. The simulator showed this, with a client whose pings waited for its budget.

**The fix.** A vouch lasts four times the longest recent pause between vouches, from 5 s up to 20 s. It costs no budget, and any answer that ends a second of silence causes one. A node keeps an early
one for 3 s. Replayed on the logs of 20 further runs, a fixed 5 s would have run out six times, and the new rule had at least 2 s to spare.

A lifetime that grows with the flood's age did worse on the same logs, since long pauses come early too. A fixed 20 s would delay the verdict on every
node that has stalled once. Bytes still do not count while a process's last call found the holder unreachable, because they may come from another node at its address.

**What remains.** A first pause of over 5 s, or any of over 20 s, cannot be told from a frozen node in the time that a verdict may take ([W63](bug-W63-first-long-pause.md)).
A gateway that has just started knows of no earlier pauses.

**Tests.** Five more in `FloodedLink`, three of them with a planted bug. The other two show that the verdict still comes.
The truncation's test on real processes then passed 96 runs of 96, eight at a time on three busy cores.

**The cost** (simulated). A node that dies behind a flooded link, or soon after it has twice come back from a stall, is given up after up to 20 s in place of 5.
A node for which nobody vouches is given up as soon as before.

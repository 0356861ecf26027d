# H506: a client behind a flooded link is told *lost for now*

**Open.** Two racks are dead, and readers flood the link of a third at 100 or 200 kbit/s. In an audit on real processes, 54 calls ended as
*lost for now*, all of clients that read little. None did at 500 kbit/s. Nothing is freed, and the block is readable again afterwards.

**The cause** (simulated). The link has one queue. With 16 readers it delivered a piece every 1.3 s, and they vouched for the holder. But
the bystander's answer waited behind theirs, and after 10 s without a byte a client gives a holder up whatever others say (R11).

With a single other reader, the bystander's fragment arrived after 9.7 s, and yet the read ended as *lost for now* 11 s later. The explanation is
reasoned: a gather ends after 3 s of silence, and the read that doubts it starts again, which cancels the Get whose answer is still queued.

**Why it is open.** Waiting for as long as others vouch would let a lying tenant put the verdict off, and `FloodedRack` and `FloodedLink` require it
after 10 s. Keeping the queued Get would help where the queue is shorter than that.

**Test.** `FloodedBystander`.

# W63: a link's first pause of over 5 s gives a false *lost*

**Closed by [the two errors](../../decisions/verdicts/two-errors.md).** The two runs now get the same answer, *lost for now*, which is true of both and erases nothing. The test is `PausedLink.IsNotCalledLostInAFirstPauseOfEightSeconds`. The rest is the entry from when it was open.

**How it shows.** As many racks are dead as a block tolerates, and a further holder sends at 100 kbit/s to 96 readers. Some reads end as
*lost*, with `may_return`, although that node is alive. Independent testing of the verdicts saw it on real processes, in 2 runs of 2 with
5 racks and in 1 of 3 with 14. It is what remains of [W4](bug-W4-flooded-link.md).

It needs a link that delivers nothing for over 5 s. On loopback one packet has 64 KiB, and takes 5.2 s at that rate. With packets of
1,500 bytes it showed in neither of two runs. Nothing is freed, and the block is read again once the bytes arrive.

**Why no fix exists.** Take two runs that are the same until some instant. In the first the holder then loses power. In the second its link
delivers the next packet 8 s later. For those 8 s every other process, and etcd, receives exactly the same in both, so a read gives the same
answer in both. The guarantees demand *lost* after 5 to 6 s in the first run, and forbid it in the second. A longer wait breaks the first
promise for every dead node, and a slower link still defeats it. The same argument holds for a pause of over 24 s at any time.

**Options that lost** (reasoned). TCP's acknowledgements would tell a frozen process from a dead machine, but they wait in the same queue. A
sign of life through etcd waits there too. Waiting 20 s after a single late answer would help only if such an answer came before the
pause, and would delay the verdict on every node that has stalled once.

**Tests.** `PausedLink.IsNotGivenUpInAFirstPauseOfEightSeconds` is the second run, and is expected to fail. `ControlInWhichTheHolderIsDead` is
the first, and requires the verdict within those 8 s. No change can make both pass.

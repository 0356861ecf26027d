# H105: with most racks out and 16 or more left, *lost* can take over 15 s

**Closed by [the two errors](../../decisions/verdicts/two-errors.md).** A client now gives a holder up after 10 s by itself. The test is `SixteenSurvivors.ReportALossWithinElevenSeconds`. The rest is the entry from when it was open.

**How it shows.** It needs a cluster of at least 33 racks. In the simulator, with 16 of 100 racks left, the verdict took 19 to 22 s, and once more than the
call's 30 s. With 25 of 100 or 16 of 40 left it was now and then a second late. No answer is wrong. It was found while [H87](bug-H87-late-verdict.md) was fixed.

**The cause.** A round of the roll call takes only 16 signatures, which bounds its writes. Once it has them it shows nothing about the other racks, so
the verdict is left to gossip, which finds the dead in waves.

**A fix that was not made** (reasoned). Rounds could take signatures from half of the racks. But nodes of the last release stop signing at 16, so a
caller would count their living racks as absent, and a client that is cut off would hear *lost*. A member's record would have to say how far it signs. Each
round would also make up to eight times the writes to one key, just when many nodes doubt at once. A late verdict seemed the smaller harm.

**Tests.** `SixteenSurvivors.ReportALossWithinFifteenSeconds` is expected to fail. Its control has 15 survivors.

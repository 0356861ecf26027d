# Tests that expected three racks to hide a bulk block failed now and then

**How it showed.** CI failed once in `PlacedStream.ControlARestoreThatTimesOutLeavesNoBytesInTheCallersMemory`, under ASan. A `restore` with three racks frozen had put
one whole block into its buffer, where the test expected none. A hundred more runs did not repeat it.

**The cause.** The test was wrong, since `restore` may keep the blocks before the one that fails. It assumed that a bulk block
is on its extent's first ten slots. But a write goes around a slow holder to a spare slot, and such a block can be read without
the first three racks. Freezing one holder during the first write made the same assertion fail in six runs of six. There is a
second way, which was not seen: the rig did not wait for SIGSTOP to reach all of a node's threads.

**The fix.** `keep_off_spares` writes a block again until it is on no spare slot, and the six runs then passed. The tests of
`PlacedStream`, one of `PlacedBlocks` and `Restart.LostBlocksComeBackWithTheirHolders` use it before they inflict their faults.
Their faults, timeouts and assertions are unchanged. A freeze now returns only when every thread has stopped.

**The cost.** None to the system.

**Once more.** `test_a_stranger_does_not_keep_a_read_from_its_verdict` made the same assumption, and failed once at a load of 130. It now asks the nodes
which of them have a fragment, and kills all but seven of those.

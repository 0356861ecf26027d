# L609: an allowed reboot turned *lost for now* into *lost*

An independent test of the real programs, by a model, found it on `7c022a74`.

**How it showed.** Three of a bulk block's ten holders were down, so seven fragments were left of the eight that it needs. `ok-to-stop` allowed the reboot of one
of the seven. Only one of the three had kept its memory, and the block was lost. A zone of two racks did it even though every silent node returned with its memory.
`/readyz` allowed any number of reboots.

**Cause.** A stop was refused only once the block needed every silent node. That assumes that all of those have their memory, and that a stop costs one fragment.
`/readyz` did not ask at all, so that a tool could start the silent nodes one after another ([safe-to-stop](../../decisions/operating/safe-to-stop.md)).

**Fix.** Nobody can know what a silent node has, so every fragment that is left may be the deciding one. While silent members could bring a block back, no node that has one of
its fragments may stop. The same goes for records behind a gap in the log, which are not rebuilt either. `/readyz` uses the very judgement of `ok-to-stop`.

**What the first form missed.** A second such test hid a block behind read errors on three disks, whose nodes answer. Stops were allowed, and lost it. Unreadable fragments now count like those of
silent nodes (`ReadErrors.AllowNoStopOfANodeWithAFragmentOfABlockThatTheyHide`). It also had new machines take the silent nodes' addresses. Those are no members then, but keep their fragments, so they now
count until they are forgotten.

**Options that lost** (reasoned).

- To count the fragments in the rack or zone that is to stop mends only the second case.
- To take a refused connection as a sign of kept memory fails, because a machine that has rebooted refuses too.
- To let a node get ready if it was itself among the silent ones would keep starts in turn working. But a tool cannot say whether it will next start a node or reboot one.
- To copy each remaining fragment to a second node would make the stop safe, but takes seven more racks. A drain does it for the one node that is to stop.

**Cost.** After three racks have lost bulk blocks, the other holders of those blocks may not be stopped, and no node that starts gets ready, until the three are back or
forgotten. So they must be started together. Nodes serve whatever `/readyz` says. A holder without a fragment of such a block may now always stop.

**Tests.** `BlockThatMayReturn.*` and `Readiness.BlocksThatAreLostForGoodDoNotForbidAStop` fail without the fix. They replace tests that demanded the two reboots which are now refused.
`test_stops_beside_lost_blocks.py` has the real programs. The original test of `/readyz` waited for a 200, so that one expects the refusal instead.

The two original reproductions that start a node beside the lost block still time out, in their controls too, because their rig waits for a 200.
Copies that read the refusal instead passed all six cases: it names the block's session, and ends once the silent nodes return or are forgotten.

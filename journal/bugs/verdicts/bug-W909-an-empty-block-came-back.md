# W909: an empty block that was called *lost* came back

**How it showed.** A [random history](../../decisions/testing/checking-rollbacks.md), seed 772000420, which a model ran. Every node had lost the header of an empty block. A reader was told *lost*, and then another handle read the block.

**The cause.** An empty block has no fragments, so a read asked no node. Any handle that had seen the header could serve it for ever, hand it to a later resume in the same process, or write it anew by compaction.

**A wrong guess.** The history had been put down to compaction, so the first fix made only a move ask the nodes. That cured a scenario written from the guess, but the seed still failed. Its trace showed no move:
the owner's table had gone to the next resume through the process's cache.

**The fix.** A read of an empty block asks one holder to list its header, and all holders if that one lacks it or is late. If none has it, the block is *lost for now* to that handle.
A salvage is left as it was, since it shows the session as it found it.

| Option (reasoned) | Why it lost |
|---|---|
| Never call a block without a header *lost* | Nobody knows which of them were empty, so every such loss would stay *lost for now* |
| Fetch fragments of no bytes | Headers outlive fragments, so a block could be *lost* to one handle and readable to the next. And the path of all reads would change |
| Give the handle that has seen the header the final verdict too | It needs a second proof of loss, for a case beyond the tolerance |

**What it cost** (reasoned). One request for each read of an empty block, which had none of its own. These are not joined as those for small fragments are, so a stream of many empty blocks is slower.

**Tests.** `CompactedEmptyBlock.StaysLostAlthoughItsOwnerHasSeenIt` and `EmptyBlock.StaysLost` fail without the fix.

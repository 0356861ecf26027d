# T9: the margin in `status` ignored headers

**How it showed.** In random history 309 at `a9e6f39`, `status` said that any 3 more racks may fail, and the oracle found a margin of 2.
The oracle was right: in the scripted story, three failures make a block *lost*. The tolerance was 2, and was kept.

**The cause.** The margin counted votes and the fragments of live blocks. But a lost header hides the earlier blocks that its
extent may have changed (R9), even if its own record was superseded. With k = 2 a bulk record's header has three copies, while a
critical block can lose three fragments.

**The fix.** A scan also notes the fewest copies of any header whose extent may have changed an existing block, and that bounds the
session's margin. The counts of blocks by margin, which the metrics show, still go by fragments alone.

**Tests.** `ThinHeader.*`, whose control keeps the higher margin. The history passes with the fix.

**The cost** (reasoned). The margin can be too low, if every block that the header could hide has been written again since. It
is still never below the tolerance once repair has finished.

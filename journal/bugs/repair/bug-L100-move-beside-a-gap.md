# L100: a drain destroyed records that a gap had left undecided

**How it showed.** Random history 8101108 failed as *destroyed*, once its checker had stopped ending it with a [false alarm](../../decisions/testing/histories.md#later-runs).
Two holders of a block were dead and a third was restarting. The fourth was drained, and its fragment was freed without having been copied.
So the block stayed lost after the third had returned.

**The cause.** When a session changes hands, the new owner's first header links to the records of the previous one. That header was only on the
three nodes that were out, so the steward could not tell which of the earlier records were in the log. It copied only those that it knew
to be, found nothing missing on the new holder, and ended the move. Any move away from a node that answers could do this: a drain, a
move away from a flapping node, or balancing. It took a failure beyond the tolerance, but made a passing loss permanent.

**The fix.** Such a record is *undecided*. Its header and its fragment move with their slot, and the move ends only once they have. The same holds when a move is
called off. A slot that has such a record is not left vacant while a node of the extent is silent.

**Why it is safe.** It only keeps more. An undecided record is copied within its slot and never rebuilt, so it takes no more memory than it did.
The models have no links, and in them a move already copies all that a slot has.

**Tests.** `DrainBesideAGap.*`.

**The cost** (reasoned). A move beside a gap also copies fragments that may turn out to be garbage. A drain that finds no free rack waits for as long as its
slot has undecided records and a node of that extent is silent.

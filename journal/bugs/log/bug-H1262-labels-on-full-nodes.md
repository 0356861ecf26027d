# H1262: a resume whose label had no room timed out

**Found by** an independent test on real processes, by a model. Nothing was lost.

**How it showed.** Three nodes of 4 MiB were filled with tiny sessions, all were given labels of 255 bytes, and one node rebooted. The next round of claims stuck after 2,747 of 2,983
sessions, each *in doubt* at its deadline, with "too few nodes answered" (measured). A scheduler that repeats such a call loops for ever.

**Cause.** A label takes memory, in the sealed slot and again in the new one. Slots refused the mark as full, and a round counted that as silence. [The decision](../../decisions/log/claims.md#memory) has the
attempts to hold enough memory back. None helps a node that was full before it had labels.

**Fix.** The promise states the label's size, and the slot's entry grows with it, or the slot answers *full*. So the call fails as *full* before any slot has the mark. Refusing only the mark would have left
it on a minority: the claim would be in doubt, and every reader would be stuck writing it back.

Freeing a sealed slot's label was rejected (reasoned). A client with an old manifest follows that mark into the next extent, and would carry an empty label there.

**Test.** `LateLabels.ThatDoNotFitAreRefusedAtOnceAsFullAndChangeNothing`.

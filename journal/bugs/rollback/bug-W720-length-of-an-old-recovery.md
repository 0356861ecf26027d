# W720: a recovery of 0.2.0 was said to have kept no block

**Fixed.** Found by an independent test of the real programs, by a model.

**How it showed.** A session that 0.2.0 recovered with two blocks had `recovered.blocks == 0` after the upgrade. Its blocks and its length were right.

**Cause.** 0.2.0 stored only the count of recoveries, and the absent length read as 0.

**The first fix** worked the length out from the extents that seem to follow a resume, and showed the least that was possible. That cannot be exact. Take a
session that is recovered with one block, and then resumed, written and rolled. Take another that is resumed and rolled with one block, and then written and
recovered. Their manifests have the same shape and count, and the answers differ.

**Fix.** The length is optional in C++ and Python, and is empty unless it was stored. The guess is deleted. The C interface and the program never showed it.
A stored 0 looks like none, so a recovery now also stores that it has kept nothing. For one of 0.3 that kept nothing, the length is known only if all
recoveries were exact. A first patch also took a retrace for a sign that the length was stored, but a session of 0.2.0 can be retraced and then salvaged.

**Tests.** `KeptLength.*`, `HalfOfTheVotes.LessOneRecordThatTheyHaveKeptNothing`, and
`test_a_handle_shows_how_many_blocks_were_kept_only_if_that_is_known`, with each earlier release.

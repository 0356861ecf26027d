# W720: a recovery of 0.2.0 was said to have kept no block

**Fixed where the number can be known.** Found by an independent test of the real programs, by a model.

**How it showed.** A session that 0.2.0 recovered with two blocks had `recovered.blocks == 0` after the upgrade. Its blocks and its length were right.

**Cause.** 0.2.0 stored only the count of recoveries, and the absent length read as 0.

**Fix.** A recovery names a new owner, so its extent is among those that seem to follow a resume, or those that have gone. A handle shows the length with which
those began. A true 0 cannot be told from an absent number, and is found in the same way.

**Why the rest cannot be fixed.** Take a session that is recovered with one block, and then resumed, written and rolled. Take another that is resumed and rolled
with one block, and then written and recovered. Their manifests have the same shape and count, and the answers differ. The handle then shows the least
possible length, so no caller takes a later block for one that was kept. Saying "unknown" would change the field's type in C++ and Python.

**Tests.** `KeptLength.*` and `test_a_handle_shows_how_many_blocks_an_earlier_releases_recovery_has_kept`. `test_nor_is_that_number_too_low_after_two_recoveries` is an expected failure.

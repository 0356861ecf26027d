# W720: a recovery of 0.2.0 is said to have kept no block

**Open.** Found by an independent test of the real programs, by a model.

**How it shows.** A session that 0.2.0 recovered with two blocks has `recovered.blocks == 0` after the upgrade. Its blocks and its length are right.

**Cause.** 0.2.0 stored only the count of recoveries. The absent length reads as 0.

**What was considered.** The recovery's extent began with that length. But nothing in a manifest of 0.2.0 tells that extent from one that followed a
resume, and it may have been dropped. So the number cannot be found again. Saying "unknown" would change the field's type in three interfaces, and a
manifest of 0.3.0 with a true 0 looks the same. The next recovery or revival stores a true number.

**Test.** `test_a_handle_shows_how_many_blocks_an_earlier_releases_recovery_has_kept`, an expected failure.

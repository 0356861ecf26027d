# W601: an owner's list vouched for a write in doubt

**How it showed.** After one overwrite in doubt, a `restore` with the old owner's `list` as `have` succeeded and left older bytes.
Found by an independent test of the real programs, by a model.

**The cause.** The write took effect later and entered the table. The list then had its version, and the caller's buffer did not have its bytes.

**The fix.** `UntoldWrites` remembers such blocks, and `info` and `list` give them the version 0 until they are written again. If the size changed, later
blocks get 0 too, since their offsets in the buffer are wrong. The same goes for a call that is cancelled just as it ends, and for the stored prefix of a
failed `extend`.

A second independent test found that the first fix had missed three cases. Python did not pass on the cancellation of a call that had ended, its `append_batch` raised
without disowning the stored part, and an untold append or truncation shifts later blocks too.

Showing the block as it was lost, because `info` would then give a size that no read has.

**What it cost.** Such a `restore` fetches more. An owner keeps up to 4,096 notes of 24 bytes.

**Tests.** The suite `OwnersList`, and `test_a_list_has_no_version*`.

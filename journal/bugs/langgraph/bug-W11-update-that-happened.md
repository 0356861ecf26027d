# W11: `update_state` failed as *unavailable*, and had taken effect

**How it showed.** While the cluster was frozen, an update failed with a code which says that nothing happened, and its value was
there afterwards. Found by the outside review of `0f9f5e8`.

**The cause.** The saver tried again after a write in doubt, and raised the error of the second try. It also passed on errors of
the work that follows a stored checkpoint, and an update is several writes.

**The fix.** After a try in doubt, every failure but a refusal is *in doubt*. So is a failure after the checkpoint is stored, and
one after an update's first write.

**Tests.** `test_an_update_that_fails_as_unavailable_did_not_happen`.

**The cost.** More failures are *in doubt*. No other attempt was made.

**What further testing found.** An update that was fenced halfway could have taken effect, so a second try applied it twice. It is
now *in doubt* if it had stored a checkpoint, or writes for a task that was waiting to run. Test:
`test_an_update_that_is_fenced_has_not_happened`.

# W4040: over HTTP, a recovery that had lost writes looked like a lost answer

An independent test of the clients, by a model, had an overwrite acknowledged, brought all nodes back with old arenas, and ran `recover`. The owner's next write got `fenced` with its own label. The guide says to repeat such a request, so the
owner went on with stale bytes. No answer mentioned the recovery.

**The cause.** `serve` never read a handle's `recovered`, and a recovery keeps the label.

**The fix.** A session's description has `recovered`. A recovery that may have lost writes skips 2^18 generations, so the server can tell that one has come since the caller's. Its `fenced` then names no label and no generation, and the caller has to
resume. A flag in the refusal lost, because a caller that overlooks it would go on.

The first fix asked for a gap of all 2^18. An independent test, by a model, lost a resume in the recovery too, which made the gap one less (W4140). A gap of 256 now counts. Where that is wrong, a caller only resumes once more.

**What remains.** The C interface has no `recovered` either (read, not tried).

**Tests.** `test_an_owner_whose_write_a_recovery_has_lost_is_told_so`.

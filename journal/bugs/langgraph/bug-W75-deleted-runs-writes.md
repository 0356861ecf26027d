# W75: a deleted run's answer overrode the next one

**How it showed.** A run answered an interrupt with "yes", and was removed with `delete_for_runs`. The next run answered "no", and
the graph went on with "yes". Found by independent testing of the connectors, on `514e66c`.

**The cause.** A run's first writes are stored on the checkpoint that it began at, which belongs to the run before. Only the
writes on the deleted run's own checkpoints were erased.

**The fix.** Each record of writes notes its `run_id`, and `delete_for_runs` erases those too, even if the run has no checkpoint.
It keeps the writes from which a remaining checkpoint's `DeltaChannel` is rebuilt, because erasing them would silently change that
state. Writes that were stored before this fix have no `run_id`, and stay.

**Tests.** `test_deleted_runs.py`.

**The cost.** `delete_for_runs` also reads every record of writes under the prefix (reasoned).

**What the fix broke.** A further test deleted a failed run beside its retry. The retry had read the failed run's writes, and then
stored a checkpoint that is rebuilt from them, so its `DeltaChannel` silently lacked them. A run now remembers which records of
writes it has applied, and is fenced if a checkpoint would need one that is gone. A marker in the thread was rejected, because the
worker that deletes can die between the erasure and the marker. Test: `test_deleting_a_failed_run_beside_its_retry_*`.

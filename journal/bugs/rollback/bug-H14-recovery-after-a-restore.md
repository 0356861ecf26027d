# H14: after a restore of etcd, `recover` never ended

[Epochs](../../decisions/rollback/epochs.md) have since replaced this fix. The story is still tested.

Found by the outside review of `0f9f5e8`.

**Cause.** The session had rolled twice since the snapshot, and the salvage followed both rolls. A recovery can seal only the
extent that etcd has as open, so it started again, for ever.

**Fix.** A salvage follows at most one roll that etcd lacks. Without a restore there is never a second, since a roll waits for the
last one's seal. What it finds is still a prefix of the history.

**Test.** `RecoveryAfterARollback.*`.

**Cost** (reasoned). After a restore, a salvage shows at most one extent that etcd has forgotten.

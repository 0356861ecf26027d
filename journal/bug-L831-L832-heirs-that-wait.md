# L831 and L832: two ways in which a replacement that waits loses a session (open)

A model found both by reading the fixes of [L828](bug-L828-a-waiting-heir-expired.md) and [L827](bug-W825-H824-the-closed-mark-says-who-inherits.md). The simulator shows them. No fix has been tried.

**L831.** Whoever finishes another's replacement checks only that the heir's end can be found, and after a rollback of etcd not even that. So an heir that has lost bulk blocks, or a lost one
that a snapshot still names, replaces an intact session. Both take failures beyond the heir's tolerance. A cure would list the heir's slots again, and have a rollback recover heirs first.

**L832** is the price of L827's fix. An heir of 0.3.0 counts as lapsed if its target was ever resumed, and repair withdraws it once its owner has been silent for a minute. A publisher that then wakes within its call
deletes the old session all the same, and the name is free. Never withdrawing such an heir would cure it, but would keep its memory, and give it the name when the old session expires.
The fix stays, since L827 lost acknowledged writes with no old program running.

**Tests.** `SilentTarget.StaysIfItsHeirLosesBlocksMeanwhile`, `SilentTarget.StaysIfARollbackBringsItsLostHeirBack` and `HeirWithoutATenure.OutlastsALongPauseOfItsPublisher` are expected to fail.

## A later attempt, which was not kept

Whoever finished a replacement ran the publisher's `check_wholeness`, and repair no longer withdrew the heir of a silent 0.3.0 client. That cured L832's story and L831's
without a rollback. But an independent test, by a model, cut the power of three of the heir's racks while the replacement was in doubt. `resume` then raised *lost for now*, twice
of twice, because the check waits for bulk blocks. The attempt also brought W825 back for heirs of 0.3.0.

# L831 and L832: two ways in which a replacement that waits loses a session

A model found both by reading the fixes of [L828](bug-L828-a-waiting-heir-expired.md) and [L827](bug-W825-H824-the-closed-mark-says-who-inherits.md). The simulator shows them.

**L831.** Whoever finishes another's replacement checks only that the heir's end can be found, and after a rollback of etcd not even that. So an heir that has lost bulk blocks, or a lost one
that a snapshot still names, replaces an intact session. Both take failures beyond the heir's tolerance. A cure would list the heir's slots again, and have a rollback recover heirs first.

**L832** is the price of L827's fix. An heir of 0.3.0 counts as lapsed if its target was ever resumed, and repair withdraws it once its owner has been silent for a minute. A publisher that then wakes within its call
deletes the old session all the same, and the name is free. Never withdrawing such an heir would cure it, but would keep its memory, and give it the name when the old session expires.
The fix stays, since L827 lost acknowledged writes with no old program running.

`HeirWithoutATenure.OutlastsALongPauseOfItsPublisher` is expected to fail.

## A first attempt, which was not kept

Whoever finished a replacement ran the publisher's `check_wholeness`, and repair no longer withdrew the heir of a silent 0.3.0 client. That cured L832's story and L831's
without a rollback. But an independent test, by a model, cut the power of three of the heir's racks while the replacement was in doubt. `resume` then raised *lost for now*, twice
of twice, because the check waits for bulk blocks. The attempt also brought W825 back for heirs of 0.3.0.

## The fix of L831

Whoever finishes a replacement first reads the old session's mark ([R20](../../../docs/internals/protocol.md#r20)). Only an heir that is due and undecided is checked, with
`check_wholeness`, after a rollback too. Until the mark is closed the name is the old session's, so nobody has to wait for the heir: a resume or an open passes it by, and a
call that needs it out of the way cancels it. Only repair and `accept-restore` wait.

An unfit heir used to be withdrawn while it was still due, so a publisher that had been paused could close the mark for an heir that had gone. Now its tenure is ended first,
and it goes the way of any lapsed heir. That replaced the separate path for unfit heirs.

A session with an heir can now outlive a rollback more often, so `accept-restore` counts its missing blocks like any other's, and does not list the cancelled heir under its name.

| Option | Why it lost |
|---|---|
| Replace unless a block is *lost* for good (reasoned) | Racks that have lost power are only silent at first, so the likeliest story would remain |
| Resumes and opens never decide (reasoned) | A resume just after the nodes' return would cancel a sound replacement |
| Pass a lapsed heir by at once (simulated) | `IsNotStarvedByResumesWithoutAPause` failed. The touch of the heir had been what gave a publisher time to renew. That is now a pause of 50 ms |

**What it cost** (reasoned). Finishing another's replacement takes one more round, and the nodes' verification of the heir. An open waits up to 2 s beside an heir that cannot
be read, and 50 ms beside a lapsed one. A resume in that time cancels a replacement that it used to finish.

**Tests.** `SilentTarget.StaysIf*` and `SilentHeir.*`. `SilentHeir.HoldsUpNoResume` is the first attempt's regression. spec/replacing.pml catches the withdrawal of a due heir when that is planted.

## What a test of that fix found

An independent test of the real programs, by a model, found three losses. The first two came from the fix.

- After a rollback, one stale node's copy of a replaced session was taken for the intact session, and its successor, which had since lost a bulk block, was cancelled.
- `rm --lost` cancelled an heir whose nodes were only down, and removed the name.
- A session with an heir did not wait for nodes that had missed `accept-restore`, although a resume on them had cancelled the replacement.

Now only a session whose end is known is spared for the heir's blocks, and only a call that wants the heir gone cancels one that is silent. The exception for heirs in `accept-restore` has gone, so such a
session may need `--without-newer-nodes` like any other. A session that has yet to be revived from disks has no known end either, so its heir gets only the weaker check (reasoned, not tried).
The tests are `SilentHeir.OfALostSession*`, `SilentHeir.KeepsTheName*` and `SilentTarget.Awaits*`.

## Why L832 stayed open for a release

A publisher of 0.3.0 that has got the old session's view reads no heir again, and its mark and its removal are exactly those of a deletion by 0.3.0. So once the heir is withdrawn, nodes cannot stop
that publisher without refusing such deletions. Until then, they cannot tell which of the two closed the mark. And no silence shows that the publisher is dead. These options are all reasoned, apart from the first.

| Option | Why it lost |
|---|---|
| Never withdraw such an heir (the first attempt) | An expiry or an eviction gives the name to a cancelled draft, at any later time |
| The same, but expiry and eviction withdraw it first | A deletion by 0.3.0 still gives the name to that draft, and so does the session's total loss. That takes only a publisher that was killed, which is far likelier than one that sleeps for a minute within its timeout |
| The gateway deletes for a publisher of 0.3.0, and shows it no view | It would have to read the tenure itself, so a late request would undo a later resume, as in [L602](bug-L602-a-replacement-undid-a-resume.md) |
| Refuse replacements by 0.3.0 | Its programs would stop working |

`HeirWithoutATenure.GetsNoNameWhenTheResumedSessionExpiresLater` guards against the first.

## The fix of L832

The last option won once the wire version rose, since no program of 0.3.0 can reach the nodes any more. A gateway also calls a replacement
without a target *invalid*, so no heir is ever named without a tenure. That removed the wait for a silent publisher of 0.3.0 and the deletion at
any tenure. The two tests that acted out such a publisher went with them: `StaysWhileItsPublisherLives` and `OutlastsALongPauseOfItsPublisher`.

One exception stays, for heirs that 0.3.0 has *stored*. Their publisher may have closed the mark at any tenure before the cluster was stopped, so any
removal of the old session links them. `HeirWithoutATenure.*` now writes such a manifest into etcd, and `DeadPublisher.ReplacesNothingByARequestThatNamesNoTarget`
tests the refusal.

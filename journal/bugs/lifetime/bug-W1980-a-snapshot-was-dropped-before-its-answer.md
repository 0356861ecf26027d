# W1980: a failed `snapshot` could say that it had changed nothing, after its first copy was dropped

**How it showed.** One seed in 1,000 of the campaign with forks and commits (simulated) said that a snapshot had changed. Its request had been listed, and the answer lost. Another client
saw it and dropped it, and 2 s later it was removed. The repeated request then met a conflict, so the call took a second snapshot with the same label.

**What is wrong, and what is not.** The second snapshot is right. It is a state from within the call, and the dropped id stays dropped. But the conflict also dispelled the call's doubt. If the call then
failed, it gave a definite error, although its `keep_last` had dropped older snapshots.

| Option | Outcome |
|---|---|
| End *in doubt* after any conflict of a repeated request | Rejected (reasoned). A reader's count of snapshots is usually old, so any slow gateway would fail its call. The caller would then list, and take another |
| Keep the ids of removed snapshots in the manifest | Rejected (reasoned). It has no bound, because a call may have any timeout |
| **Take another, and stay in doubt until that succeeds** | Chosen. The guide says so |

The oracle took a label for one snapshot. It now allows a second id under a label only while that call is open or in doubt, and only if the first may have been dropped. The first must
never show again, and the second must be a state from within the call.

**Test.** `DroppedBeforeItsAnswer.ACallThatThenFailsIsInDoubt` fails without the fix.

# W829: a `set_ttl` that had ended the session failed for sure

**How it showed.** A session with 173 s to live got 649 ms. The call's copy for etcd was slow, the session expired by the new time, and the call said *fenced*, which means that it did not happen.
The simulator's new runs with a crowd found it, in one seed of 400.

**The cause** was a fix of ours, which no release has. Any expiry during the call had been made *fenced*, in place of *in doubt*, with no test.

**The fix.** It is *fenced* only if the new time cannot have run out yet, and otherwise *in doubt*. The clock chooses between the two, and errs towards doubt. It costs nothing.

**Tests.** `SetTtl.ThatHasEndedTheSessionBeforeItsAnswerDoesNotFailForSure` fails without the fix. `SetTtl.ThatComesTooLateForTheOldOneIsFenced` holds the other side.

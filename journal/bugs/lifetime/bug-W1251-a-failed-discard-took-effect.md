# W1251: a `discard` failed as *unavailable*, and had deleted the draft

**How it showed.** Independent testing gave twelve kinds of change timeouts of a few milliseconds. Only `discard` failed with a code that means "did not happen" and had happened, in three runs of three.

**The cause.** It was in doubt only once the draft was found to be an heir, though its first request already deletes.

**The fix.** It raises [its doubt](../../decisions/log/doubt.md) as it begins. *Invalid*, for a published draft, stays definite.

**Tests.** `Doubt.ADiscardWhoseAnswerIsLateIsInDoubt`.

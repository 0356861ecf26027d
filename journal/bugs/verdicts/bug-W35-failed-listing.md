# W35: a listing that failed at a live holder counted as empty

**How it showed.** A client's requests for the headers of one extent went unanswered, while the holders answered all others.
The resume succeeded with a gap, and a read called an intact block *lost*. It was noticed in the code during the fix of W4.

**The cause.** A call that is overtaken for long ends as `UNAVAILABLE`, and so does one to a node that is starting or stopping.
The lister took every reply but `UNREACHABLE` for a complete outline.

**The fix.** A holder whose listing ends as `UNAVAILABLE` or `DENIED` is still awaited, as it is in a read of fragments.

**Tests.** `AfterALoss.AListingThatFailsAtALiveHolderProvesNoLoss`. Five scenarios made their gaps by means of this bug. They now
stop the holders, or have them answer that they lack the slot. The campaign's fault that hides headers only delays callers now.

**The cost** (reasoned). While the only holders of a header are alive and do not list it, a resume waits, and ends as *unavailable*.

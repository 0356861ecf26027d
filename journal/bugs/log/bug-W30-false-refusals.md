# W30: valid writes were told *exists* or *not found*

**How it showed.** Two threads wrote on one handle, and one's writes were rightly refused. About a fifth of the other's
appends under fresh names then failed as *exists*, which a caller may take for "already stored". And while the nodes
were silent, a second append was told *exists* because of a first that never happened. An independent test of the
clients at `0f9f5e8` found both.

**The causes.** The writer passed a failure's code on to every write behind it. And it planned a write against the
records in flight, and reported a refusal without waiting for their fate.

**The fix.** Writes behind a failure are *unavailable*, unless the code holds for them too (*full*, *fenced*, *denied*).
That goes for the rest of a batch as well, whose names may be just as free. A refusal now waits until no record is in
flight, and the write is then planned again. A call that is invalid without those records too is still refused at once.

**Tests.** `test_refused_writes.py`, and `QueuedWrites.AWriteIsRefusedBecauseOf*` and `AWriteIsNotRefusedBecauseOf*`. The
tests that expected the first failure's code behind it now expect *unavailable*. The campaign missed this because it
checks only that a refused write has no effect, and not the reason given. Since [W52](bug-W52-refusals-of-a-deposed-owner.md) it checks the reason too.

**The cost** (reasoned). Programs see another code behind a wrong write. A refusal takes as long as the writes ahead of
it. One thread's wrong write still fails those that other threads have queued behind it.

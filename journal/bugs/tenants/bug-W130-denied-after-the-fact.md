# W130: a deletion failed as *denied*, and had taken effect

**How it showed.** Clients created and deleted sessions until their token expired. Of 60 deletions that were *denied*, 8 had destroyed
their session. While etcd stalled, creates did the same. Independent testing of the operator's tools found it, on `69e8d8b`.

**The cause.** These calls have several steps, and send a request again if its answer is late. The refusal of a later step, or of a
later copy, was passed on as the outcome of the whole call. The campaign has no tokens, so it could not see that.

**The fix.** Each such call already knows from when on a timeout leaves it in doubt. From then on, a refusal does too. The rule is in their
common base, so it also covers forced deletions and recoveries. No other attempt was made.

**Tests.** `EndedToken.ADeletionOrACreate*`, of which one shows that a call which begins too late is still *denied*, and
`test_a_create_or_deletion_that_is_denied_has_not_happened`.

**The cost.** A call whose token ends between its first two steps is *in doubt* although nothing has happened. Its message names the refusal.

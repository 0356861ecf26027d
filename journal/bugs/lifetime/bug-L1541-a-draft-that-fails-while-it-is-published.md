# L1541: the check of an heir does not outlast a pause of its publisher (the documents were wrong)

An independent test of real processes, by a model, cut the power of all of a draft's nodes while `publish` was closing the old session's mark, and paused the publisher for 20 s. The call succeeded, the old session
was gone, and the new one was lost. R20 said that the publisher checks again after 5 s.

**The cause.** Replies that wait in a socket are read before overdue timers. And no rule of the client can help if the closing Accept itself is delayed.

**Why only the documents changed.** The failure is beyond the draft's tolerance, and comes while the call is in progress. The outcome is that of a publication just before the failure. A stricter timer would make the
gap shorter in some cases and close it in none, so the guarantees now say that such a failure may count as later.

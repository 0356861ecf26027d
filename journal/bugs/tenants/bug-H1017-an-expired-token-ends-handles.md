# H1017: an expired token ended every handle, and the cure stole sessions

**Found by** a trial of the public interfaces, by a model.

**How it showed.** Handles were *denied* for good, and the documents said to connect again and resume. A handle whose session had moved meanwhile said *denied* too, so its resume fenced the rightful owner.

**Cause.** A denial went the way of a fencing, and a client could not change its token.

**Fix.** `set_token`, and a denial only suspends the owner. Its next call takes a ballot, which ends as *fenced* if the session has moved (R7). Retrying on a timer was rejected (reasoned): a thousand idle
handles with a dead token would send 15,000 requests a second.

**Tests.** The `RenewedToken` suite, `test_handles_outlive_their_token`.

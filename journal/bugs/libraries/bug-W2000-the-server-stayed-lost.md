# W2000: the server went on saying *lost* after a recovery

**How it showed.** In independent tests before the release, a session lost its end and was recovered. Its HTTP caller still got *lost*, in 4 of 4 runs, for as long as it kept asking.

**The cause.** An owner's handle that has met a lost end keeps that error. The server dropped a handle only after *fenced* or *in doubt*.

**The fix.** It drops that one too, and claims again.

The same tests found H2001: 2 of 417 *fenced* answers named no owner, since a rival had come just after the server's own claim. The server now claims once more, and that conflict names the rival. It has no test of its own.

**Test.** `test_an_owner_that_was_told_lost_is_fenced_by_the_recovery`.

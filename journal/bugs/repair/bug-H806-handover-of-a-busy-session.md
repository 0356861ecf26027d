# H806: a busy session stayed unchecked, and held up every stop

An independent test of the real programs, by a model, found it. It is in `7c022a74` too.

**How it showed.** After reboots of three machines, `ok-to-stop` said "its steward has yet to check it" for over 330 s, and until the session's writes paused.

**Cause.** A former steward objects until the next has confirmed its alert. It took any alert of that session for that one, and writes that fall short of their target raise a new one all the time.

**Fix.** The alert of a hand-over is marked as such. It costs nothing.

**Test.** `BusyHandover.*` fails without the fix. The run on real processes was not repeated, so it may have had a further cause.

# W7: `put` said that nothing had happened, with a part of the file stored

**How it showed.** A `put` whose cluster froze halfway exited as *unavailable*. The documents advise a second try, which stored the first
part twice. Found by the outside review of `0f9f5e8`.

**The cause.** A `put` is many appends, and it exited with the code of the one that failed.

**The fix.** Once any block is stored, a failure exits as *in doubt*. The message names the cause, and says how many blocks are stored from
which index. Any other code now means that nothing of the file was stored. Taking the blocks back by a truncation was not tried, because
that needs the cluster which has just failed.

**Tests.** `test_a_put_that_exits_as_unavailable_can_be_tried_again`. Six tests in `tests/cli` expected the code *full* after a part was
stored, which is this bug. They now expect *in doubt* with *full* as the cause, and one also checks *full* for a `put` that stores nothing.

**The cost.** A script that waits for exit code 9 from a `put` that fills the cluster now gets 7.

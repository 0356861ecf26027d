# H189: chunks that vLLM offered out of order were stored twice, and hid a branch

**How it showed.** CI found it: `test_two_servers_extend_one_prefix_at_once` counted 16 chunks where there are 14. Run in a loop, its
scene failed in 2 of 65 rounds. The next request of one prompt then recomputed two chunks. No token was ever wrong.

**The cause.** If two requests of one server share new chunks, vLLM offers those to the second request only after its own, later ones.
So the branch "a" went from "ab" to "ab" and "ef". A request with "abcdXY" cannot tell from hashes that "ef" follows its own "cd", and
began the branch "abc". Then "cd" was added to "a" too, and every later search went past "abc". The test of chunks that come out of
order had only one request at a time.

**The fix.** A store waits until the earlier chunks of its prompt have been found or offered. It then writes what the request's
other stores hold too, in the order of the tokens. An engine may never offer a chunk, so the wait ends after a tenth of `timeout`.

**Tests.** `test_chunks_that_come_early_hide_no_other_requests_branch`, of which two forms fail without the fix. The test that
found the bug is unchanged.

**The cost.** A model with no layer of full attention leaves gaps, so its stores hold their rows for a second longer by default.
A chunk that comes later still is stored as before, which can cost memory and recomputation. [W303](bug-W303-gaps-in-a-branch.md) has replaced this fix.

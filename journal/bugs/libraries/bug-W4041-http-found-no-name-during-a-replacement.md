# W4041: `serve` said *not found* of a name whose session was being replaced

An independent test of the clients, by a model, read beside 100 runs of `put --replace`. Between 2 and 3% of the reads got 404, with no fault. A caller would take that for "no saved state".

**The cause.** The server opened the name again if its handle's refresh found the session gone, but not if the read after that did.

**The fix.** All routes that read go through `read_through_a_reader`. After a *not found* it refreshes the handle. If the session is still there, a block was missing. Otherwise it opens the name again. A stream that has begun ends as *unavailable*.

**What it cost.** A read beyond the last block takes one more round.

**Tests.** `test_a_name_whose_session_is_being_replaced_is_always_found`. Without the fix, two of its three routes failed.

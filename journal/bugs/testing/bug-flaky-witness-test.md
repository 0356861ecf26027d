# A test of witnesses counted those of dead processes

**How it showed.** `test_a_witness_that_is_removed_while_in_use_is_made_again` failed once in CI, because it found seven witnesses for five nodes.

**The cause.** The test knew a node's witness by the process id of its maker. A witness outlives a killed node on purpose, and process ids are
used again. One of the segments in the message was nearly two hours old. The system was not at fault.

**The fix.** The tests leave out segments that existed before they began. Their assertions are unchanged, and they no longer remove a stranger's segment.

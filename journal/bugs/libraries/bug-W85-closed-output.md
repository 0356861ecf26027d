# W85: `get` without a standard output succeeded

**How it showed.** `shardkeep get NAME >&-` exited with 0 for a session of eight bytes, which it had delivered nowhere. Independent
testing of the clients saw it once, and the test repeats it.

**The cause.** The closed stream's number went to the first descriptor that the client opened, and the session's bytes were written there.

**The fix.** The program first puts `/dev/null` in the place of each closed standard stream, open in the wrong direction so that any use
fails. No other attempt was made.

**Tests.** `test_a_get_without_a_standard_output_does_not_exit_with_0`.

**The cost.** None.

# W607: after a fork, a session had no blocks

**How it showed.** In a forked child, `shardkeep_size` said OK and 0 blocks. Found by an independent test of the real programs, by a model.

**The cause.** A call that cannot fail returned its type's default there: `size`, `options`, `recovered` and `created_at`.

**The fix.** C's call is *invalid*. C++'s four answer from copies, as of the last call that ended before the fork. Giving them a `Result` lost, since it
would break every program. It costs two stores for each call.

**Tests.** `Fork.LeavesTheChildTheTrueSizeAndOptions` and `test_the_c_library_gives_a_forked_child_no_size`.

# W980: `KvStore` confirmed a chunk whose place another had taken

**Found by** a reading of the connectors, by a model, and then shown on a real cluster.

**How it showed.** A request found the branch "abc". Another handle cut "c" off, as a request does that finds it lost, and "X" was stored there. The first request's
store of "abc" then reported success and wrote nothing. A later request recomputed "c". No load gave wrong bytes, since each checks the blocks' names.

**Cause.** `Branch.has_changed` compared only the session's length.

**Fix.** A read-only handle also compares the version of the last block, as `Pack` does. An owner is fenced by any change.

**Cost.** One `info` for each such branch, in a store that offers chunks which were found earlier.

**Test.** `test_nor_one_whose_place_another_chunk_has_taken`, which fails without the fix.

# H897: chunks behind an evicted pack stay hidden if the hole is filled beyond its end (open)

**How it shows.** The pack of keys 0 to 3 is evicted, and a branch with 4 to 9 stays. A server saves 0 to 5. All ten are stored, but `find` gives six, and four are computed once more.
Found by an independent test of the real programs, by a model. Release 0.3.0 does the same.

**The cause.** The search leaves the new pack at key 6, and only key 4 leads into the branch. [L888's fix](bug-L888-a-hole-filled-beyond-its-end.md) posts only chunks that are behind a hole when they are saved.

**The fix.** None yet. One attempt let a save look for a pack at each of its keys, and the test then passed. But a save of 128 new chunks of 32 KiB took
128 listings in etcd instead of one, and 105 and 109 ms instead of 21 and 22 (medians of 21 saves, in two runs on nine nodes of one busy machine).
It also broke `test_chunks_behind_a_hole_are_found_by_the_call_that_saved_them`. Every save would so pay to spare a rare recomputation, and it was dropped.
A signpost for each chunk of a branch was only reasoned. It costs a write to etcd for each.
A third way, also only reasoned, is one note for each branch under the head of the pack that it leaves. That adds a kind of stored session, which must be renewed with the
branch, and a listing to each search that ends at a pack's end. The miss mends itself with the next save, so it was left.

**Tests.** `test_chunks_behind_an_evicted_pack_are_found_once_it_is_saved_again`, an expected failure.

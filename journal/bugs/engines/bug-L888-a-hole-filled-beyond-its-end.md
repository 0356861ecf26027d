# L888: chunks behind a hole stayed hidden if it was filled beyond its end

**How it showed.** One store saved the keys 10 to 59 with `before`, another saved 0 to 11, and a third found 12 of the 60. Found by an independent test of the real programs, by a model.

**The cause.** The search left the second pack at key 12, and only key 10 led into the first.

**The fix.** Each chunk that is saved behind a missing one gets a signpost, as it already did without `before`. SGLang's sliding windows are left out, since their holes are meant and the backend searches around them.
By reasoning, a cure in the search lost as it did for [L883](bug-L883-a-lookup-in-two-calls.md).

**The cost.** An empty session for each such chunk, up to the next multiple of `pack_chunks`.

**Tests.** `test_chunks_behind_a_hole_are_found_however_far_it_is_filled`.

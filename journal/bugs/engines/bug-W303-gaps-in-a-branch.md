# W303: a gap in a branch of the KV cache hid other branches

**How it showed.** Stored chunks were not found, and others were stored twice. It is [H189](bug-H189-chunks-out-of-order.md) again, whose fix
made a store wait a second for earlier chunks. A chunk that came later than that was stored as before.

**The cause.** Where a chunk belonged depended on the time. A request that met the branch "abXY" began "abc" for its own "cd". Once the "cd" of
"abcdXY" had been added to "a", every search went past "abc".

**The fix.** A branch grows only at its far end, and a gap belongs to the branch that is named by its first prefix. Both requests now go to "abc",
and its creation decides between them. The search looks wherever a branch leaves off, by the order of its blocks, so it also finds what 0.2.0
had hidden. The wait is gone. The same race between a prompt that replaces an answer and a request that begins a branch beside that answer is closed too:
each looks for the other after its own step.

**The options that lost,** all reasoned:

- Empty blocks that name the gap's prefixes. They cost a critical write for every chunk that a sliding window leaves out.
- Filling the gap in place, after looking for the other branch. That is a race unless every request that diverges fences its parent.
- A new branch for the chunks after the gap. Nobody finds it until the gap is filled, which may be never.

**The cost.** Each lasting gap is one more session to look for, in parallel, and a prompt that replaces an answer looks for one more.

**Tests.** `test_in_any_order_of_offers_each_chunk_is_stored_once_and_found`, `test_what_the_last_release_stored_out_of_order_is_found`, and
three that show the smallest cases. `test_chunks_may_come_out_of_order_and_a_group_may_have_few` expects the new layout, with the same hits.

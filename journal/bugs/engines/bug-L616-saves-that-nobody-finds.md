# L616: `save` confirmed chunks that no other server could find

**How it showed.** After another server's `clear`, a save returned true and stored nothing. And saving one chunk a second time hid the 37
behind it. Found by an independent test of the real programs, by a model.

**The cause.** A save believed the process's index. That may be 20 s old, and may lack a pack that another server has begun. It also knows
packs that no search from the start would enter.

**The fix.** Every call now makes the same search, by the way that a new process would take. The index only saves it the opening of packs,
and `find` and `save` ask each pack's nodes whether it has changed. A save looks for its first key before it writes. A search looks wherever
any pack leaves off, even if another has that key. Where it has entered a pack in the middle, it sees to a signpost. A key whose signpost
has failed is false. `KvStore` had the first fault too, within one request, and now checks its branches before it confirms a chunk that it
has not written.

**What the model found.** The first version passed six seeds of the new test, and failed 5 of the next 59 runs. In each, a chunk had two
copies, and its successor lay behind the one that a search does not reach. So a save now stays in the pack by which it came, mends the seam
between parts that it wrote side by side, and posts the keys that follow a posted one. Two of 340 further
runs failed, both without `before`, where a save came to its keys by way of their predecessor alone. It now comes from as far back as the
lookups have told it, and posts its keys if that way has gone. An independent test then raced threads: one that found its key appended
since its search began a second pack with it. It now looks again. Racing servers still hid chunks without `before`, because each cut a
long save into parts at other places. Those seams had now caused two faults, and [their gain](../../decisions/engines/flat-keys.md#speed) was never established. So
such a save now fills its packs in turn, and the mending of seams is gone. One more seed showed a save that looked ahead with no hole before it, and
so relied on a pack that others pass by.

**The options that lost,** both reasoned: a signpost for every key, as [before](../../decisions/engines/flat-keys.md#the-options), and opening every pack again at
each call, which reads etcd and gives up the ownership.

**What is left.** A save behind a missing chunk is true, since the engine would not offer those chunks again. They are found by the keys of
that call. [L888](bug-L888-a-hole-filled-beyond-its-end.md) is about a hole that is filled beyond its end. More than 16 signposts still follow in the background.

**The cost.** `find` and `save` take one round trip to the nodes of each pack, side by side. A save reads etcd once more, or 16 times for
keys that no lookup has named. So a save that only extends a pack now needs etcd. A miss with `before` reads it twice.

**Tests.** `test_whatever_is_confirmed_is_found_by_every_server` is the model. `test_after_anothers_clear_a_save_stores_its_chunks_again`,
`test_saving_a_chunk_again_hides_none_behind_it` and their neighbours are the smallest cases. For `KvStore`:
`test_a_store_confirms_no_chunk_that_has_gone_since_the_lookup`.

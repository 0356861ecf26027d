# L883: a rival hid a prompt that was looked up in two calls

**How it showed.** A server looked up the keys 0 to 9 and then 10 to 59, as LMCache does. A rival added 10 and 11 to the first pack. The server's save was confirmed, and a third found 12 of the 60.
Found by an independent test of the real programs, by a model.

**The cause.** Key 10 looked like the start of a prompt, so it began a pack of its own. Whoever follows the first pack leaves it at 12, and finds nothing there.

**The fix.** A lookup remembers the last keys of its neighbours. Remembering their packs missed a prompt that was wholly new. A save that would begin a sequence first refreshes the packs that end there, and so goes on behind the rival's chunks. By reasoning, a cure
in the search lost: every miss would need a listing for each key of the last pack.

**What is left.** The calls do not say that they belong together. With eight lookups of other prompts between the two, the race can still cost one recomputation, whose save mends it.

**The cost.** Up to 16 refreshes, side by side, for the first save of a prompt.

**Tests.** `test_a_rival_does_not_hide_a_prompt_that_was_looked_up_in_two_calls`.

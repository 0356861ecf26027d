# W711: a batch that was refused as overloaded was stored in part

**How it showed.** After ten slow seconds, `append_batch` raised `Overloaded`, which promises no effect, and the session had grown.
Found by an independent test of the real programs, by a model.

**The cause.** Each block of a batch was judged by itself. Only `extend` was taken as a whole.

**The fix.** Only a batch's first block is judged. So a large batch in a slow process may now time out where it was refused.

**Test.** `test_a_batch_is_taken_or_refused_as_a_whole`.

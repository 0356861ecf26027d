# L615: the end of an earlier stream brought its ttl back

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**How it showed.** A saver without a `ttl` ran a thread last. Then an earlier stream of a saver with one ended, and the thread was deleted.
Found by an independent test of the real programs, by a model.

**The cause.** Every write set its saver's `ttl`, also the record that closes a stream. And a run set it before its answer was checked, so a refused
answer did the same.

**The fix.** Closing a stream leaves the `ttl` alone, and an answer sets it once it is taken. Not closing an overtaken stream lost, by reasoning: it
would look like a dead worker's.

**Tests.** The first two of `test_uses_of_a_thread.py`.

**The cost.** An answer on a worker that does not own the thread opens it twice. That was not measured.

# W1: a checkpoint got values of the step after it

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**How it showed.** With no fault at all, a join never ran after an interrupt, or a write was applied twice. Ten random graphs in
30 differed from LangGraph's own saver. Found by the outside review of `0f9f5e8`.

**The cause.** The saver serialised every small channel anew, even one that had not changed. It does that in the background, while
LangGraph is at the next step and changes some objects in place.

**The fix.** A run's checkpoint takes the bytes of each unchanged value from its parent. A large value that has become bulk is
copied from its record, and not serialised again either.

**W504, the rest of it.** A value that did change was serialised when its turn came, as in every other saver. At a load of 200 on 22 cores, a
save took longer than two steps, and the test below lost its join again. A storm can delay a save as much. LangGraph gives a saver no call between
making a checkpoint and going on, so the saver wraps that step of the run's loop, and gives joins and reducers shallow copies to go on with.
An object that a node itself changes deep inside the state is still shared, as with any saver. The test is
`test_checkpoints_that_wait_for_a_slow_save_keep_the_values_of_their_steps`. The first wrapper held its loop by a weak reference. The collector clears
those before it closes an abandoned stream, whose last checkpoint was then lost. The loop now gets a subclass instead.

**Tests.** `test_a_join_runs_after_an_interrupt`, `test_a_reducer_that_works_in_place_gets_each_write_once`, and the differential
test `test_a_random_graph_behaves_as_with_langgraphs_own_saver`.

**The cost.** Each checkpoint of a run reads its parent's record, which is one more round trip for a step. That was not measured.
No other attempt was made.

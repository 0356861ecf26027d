# W895: the answer to a subgraph went to the node that called it

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**How it showed.** A node of a subgraph took "no" for "pay?", and called another subgraph, which asked "mail?". The stream was closed there, and "yes" went to "pay?". Found by an independent test of the real programs, by a model.

**The cause.** The node was cancelled before it stored its answer, so it asked again. An answered question may take a repeat of its answer for just that case, but it took any answer at any time.

**The fix.** An answered question takes a bare answer only while no other has been asked since, in any subgraph. Here the answer is refused, and "pay?" is asked again. That is its only cost.

**Tests.** `test_nor_does_one_whose_task_was_cancelled_while_its_subgraph_asked`.

# L617: a stranger's prompt erased a conversation in vLLM

**How it showed.** A conversation of short messages shared its system prompt with another user's request, and was then recomputed. Found by
an independent test of the real programs, by a model.

**The cause.** A prompt could cut off a tail that had only ever been an answer, to save [a branch for each
turn](../../decisions/engines/vllm.md#against-an-ideal-store) when a template drops the reasoning. A chunk was marked by where it ended when it was stored. With
short messages every chunk ends within an answer.

**The fix.** Nothing is cut off unless it is lost. Chunks are no longer marked, and those that were are still read.

**The option that lost,** reasoned: taking the mark away when a prompt matches the chunk. A request that only reads would have to write, and
a stranger who comes between an answer and the next message would still erase it. Hashes cannot tell that stranger from the same user's next
turn.

**The cost.** Only where answers are dropped. The earlier replay measured it for 1,024 dropped tokens in each turn: the same hits, 1.21
creates a request in place of 0.29, 29.5 opens in place of 6.4, and 1.07 of the ideal's memory in place of 0.93.

**Tests.** `test_an_answer_stays_when_a_prompt_leaves_it_out` replaces the test of the cut, with the same hits and three more. Two others
now expect the old answer beside the same chunks, and `test_a_chunk_that_is_replaced_after_the_lookup_is_a_miss` makes its cut itself.
`test_the_answers_that_earlier_releases_marked_are_found` is new.

# L882: a hybrid model's answer was stored where no next turn looked

**How it showed.** With `--prefix-match-unit`, the next turn loaded nothing of the answer in 4 of 8 turns. Found by an independent test of the real programs, by a model.

**The cause.** vLLM then also offers a part of a chunk at the end of each prompt. That position could name a branch, and no later request has it.

**The fix.** The tier neither stores nor looks for positions within a chunk. By reasoning, a session for each such part lost: it costs a create for every prompt.

**The cost.** Less than one chunk of a prompt that is sent again is recomputed.

**Tests.** `test_a_part_of_a_chunk_does_not_hide_the_answer_behind_it`.

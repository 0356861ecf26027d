# W1005: with unequal pipeline stages, vLLM 0.32 gave another server wrong tokens

**How it showed.** Two real servers ran in turn, each with a Llama of three layers in two stages. The second loaded 1,024 tokens, and its
answer differed from the first token on. Four layers passed. Measured twice on a CPU, with stand-ins for the copies to the device. A model
found it by trying a fix of vLLM's own (its pull request 50653) against the tier.

**The cause.** All workers share one host buffer, with a row for each chunk. In 0.32 each works out the size of a row from its own layers,
and the scheduler from the first stage's. The row that the tier stores then lacks the other stages' KV cache. 0.36 sizes all by the largest
stage, except with HiSparse's host cache (read).

**The fix.** An engine with several workers is asked, through `collective_rpc`, what each has for the four facts from which vLLM lays the
buffer out: a worker's bytes for a block, the blocks of a chunk, and whether the layout is replicated or canonical. If any differs from the
scheduler's, the tier refuses to start, and names the worker and the fact. The check is the same in both releases. No fingerprint changes,
and only engines that are now refused could reach the wrong chunks.

**The options that lost,** all reasoned:

- Refusing every pipeline on 0.32, which was the first idea. Equal stages are right, and would have stopped working.
- Counting layers. Stages with equal counts can have unequal caches, with a draft on the last stage or with layers of several kinds.
- Storing each stage's part by its own layout. The stages' rows overlap in the buffer, so there is nothing right to store.

**Tests.** `test_stages.py` has real servers with stages of 3 and 1 layers, and of 2 and 2.
`test_an_engine_whose_workers_have_other_rows_does_not_start` runs on both releases. No engine of 0.36 has answered the question, since
that takes a GPU.

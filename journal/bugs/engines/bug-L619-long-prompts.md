# L619: a prompt of over 131,072 blocks was never found whole

**How it showed.** 900 pages of 160 pieces, or 66,000 of two, were saved, and no search found their start. Found by an independent test of
the real programs, by a model.

**The cause.** A search put its packs into the process's index, and the answer was then read from there. The index has a limit, and dropped
the first packs to make room for the last.

**The fix.** A search holds its own packs and gives the answer itself. A load or a save with `before` searches only the stretch that its
keys are in. A higher limit would only have moved the fault.
An independent test showed that without `before`, a load from the middle still missed. So a search notes the heads of the packs that were dropped.

**The cost.** A search's memory follows its prompt, for as long as the call lasts.

**Tests.** `test_a_prompt_that_is_longer_than_the_index_is_found_whole`, and a third of the seeds of [L616's
model](bug-L616-saves-that-nobody-finds.md).

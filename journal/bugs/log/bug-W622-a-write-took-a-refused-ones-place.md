# W622: in C++, a write took the index of a refused one

**How it showed.** An append from a callback went ahead behind an `append_batch` that had failed but not yet said so. Another went ahead in a `Pipeline`
whose blocking write had been refused in a callback. Found by an independent test of the real programs, by a model.

**The cause.** A failure counted as reported at the callback of the single block, which a batch's caller never sees. And the refusal to block never reached
the handle.

**The fix.** No failure counts as reported while a batch or an `extend` still withholds one. A refused blocking write that has a pipeline goes to the handle
as a failed write. It costs nothing, and nothing else was tried.

**Tests.** `BadInput.AWriteFailsBehindABatchWhoseFailureHasYetToBeReported` and `BadInput.ABlockingWriteInACallbackEndsItsPipeline`.

# W15: an empty batch hid the failure of its pipeline

**How it showed.** The result of a pipeline's last write tells whether all succeeded. If that write was an `append_batch`
of no blocks, it succeeded at once, whatever became of the others. The outside review of `0f9f5e8` found it.

**The cause.** An empty batch never reached the writer, and its list of results had no place for an error.

**The fix.** It is queued as a change that writes nothing, and ends when the writes ahead of it have. `Results` carries its
error, which `status` returns and Python raises. An empty `read_batch` on a closed handle fails in the same way.

**Tests.** `Api.AnEmptyBatchFailsWithItsPipeline`, and its twin in the `Batches` suite.

**The cost** (reasoned). Writes behind an empty batch wait until those ahead of it have been acknowledged.

# W4043: a write in C's queue passed a failure that had not been taken

An independent test of the clients, by a model, started three writes on stalled nodes, cancelled the last, took its completion, and repeated it after a pause. The first two had timed out meanwhile, and
their completions were still in the queue. The repeat succeeded, and the session held only that block.

**The cause.** Taking any failure ended the handle's series of writes, and the next series forgave every failure that the library had seen. But a cancelled or refused write ends ahead of earlier ones, and
tells nothing of their fate. With two queues, any failure could be taken out of turn.

**The fix.** A series numbers its writes. Only a failure with no untaken write before it ends the series.

| Weighed | Why not |
|---|---|
| Completions keep their order | A cancellation would wait for other callers' writes, and two queues have no common order |
| A series lasts until all its completions have been taken | A caller that starts a write for each completion would never get out of it |

**What it cost.** After a cancellation or a bad argument, new writes are *unavailable* until the completions of the earlier ones have been taken, even if those succeed.

**Tests.** `pass_no_untaken_failure` in `tests/processes/client/queued_calls.c`, which fails without the fix.

# W956: rolling a LoRA adapter back gave other servers wrong tokens

**Found by** an independent test of the connectors on real servers, by a model.

**How it showed.** An adapter was replaced with `load_inplace` by one at another path, in the middle of an answer, and later put back. After the conversation's
next turn, a server that had only ever had the first version loaded 384 tokens and answered wrongly, three times in three.

**Cause.** The rest of that answer was computed with the new weights. The tier stopped storing it, but vLLM kept it under the old path, and offered
it once that path was back. The new path is in danger too: the old request makes a worker read its own path again, after an eviction, or at each step in vLLM 0.32.
The same test showed the latter, with no rollback, three times in three.

**Fix.** If a request's id stands for another path than its own, neither path has a cache until the server is restarted. The tier checks
all its requests at a swap. LMCache's connector already did so at each step.

**The option that lost** was to give up the old path at every swap. It misses the new path, and costs the cache where no request was in progress.

**Cost.** A swap in place under load leaves the adapter without a cache on that server. Loading the new version under a new name does not.

**Tests.** `test_adapters_that_swap_under_a_request_store_no_more` and `test_adapters_that_swap_under_a_request_have_no_key_twice` fail without the fix.

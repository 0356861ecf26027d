# W612: with LMCache, a request loaded the chunks of another adapter, embedding or image

**How it showed.** A request for a LoRA adapter loaded the base model's chunks. A prompt of embeddings was answered from another user's, and
so was an image on servers without vLLM's own two caches. Found by an independent test of the real programs, by a model.

**The cause.** LMCache's key has the model's name, the tokens and the salt. vLLM gives zeros as the tokens of embeddings, and without its
caches it names an image by a counter, as in [W5](bug-W5-vllm-images.md). The adapter sees only that key, and our guide's set-up spread it
to every server.

**The fix.** The guide now names `shardkeep.vllm.lmcache`, a subclass of LMCache's connector. It replaces the salt with a hash of the
request's salt, its adapter, its embeddings and [the engine's fingerprint](bug-W614-settings-in-the-fingerprint.md). The last also keeps it
away from every chunk that the other connector has stored. A request that no key can describe gets a random salt. Reading the connector
showed three more of that kind: streamed input, whose later images LMCache does not see, a request that needs a result for each token of its
prompt, and a model whose attention is not causal, which is refused.

**The options that lost,** all reasoned:

- Refusing such engines. Many run LMCache without prefix caching on purpose, and their text is safe.
- Changing the first tokens of the key, as LMCache does for images. CacheBlend matches chunks from the middle of prompts, which would stay
  equal.
- Putting the fingerprint into the model's name. The workers would have to arrive at the same one as the scheduler, from a configuration
  that each changes.

**The cost.** One cold cache, and the package in vLLM's environment. LMCache's metrics and quotas for each salt see the hash. Two prompts of
embeddings share nothing unless they are equal. The adapter cannot tell which connector made a key, so a set-up that keeps LMCache's own
stays unsafe.

**Tests.** `test_adapters_and_embeddings_load_only_their_own_chunks` on real servers, and `test_lmcache_connector.py`.

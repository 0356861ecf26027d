# W880: a LoRA adapter that was loaded again was answered from its old weights' chunks

**How it showed.** An operator replaced an adapter, loaded it again and reset vLLM's caches, and got wrong tokens. It took a request between the copy and the load, a folder that was
removed after each load, or a path with `~`. Found by an independent test of the real programs, by a model.

**The cause.** [W750's fix](bug-W750-weights-that-change-later.md) named an adapter by its files at the time of the request. The workers have what was there at the time of the load.

The same test found two more holes. One request between an update of the model's weights and the flush of the engine's own caches stored old chunks under the new name, in vLLM and
in SGLang. And SGLang's `reset_tensors` was not seen as an update, so pages of random weights reached other servers. It also found that uploads beside an unchanged adapter ended its sharing.

**The fix.** New names for changed weights had now failed twice, so there are none. Weights that may have changed have no cache until the server is restarted: it neither loads nor stores.

- An adapter's files are hashed before their first load, which we see by wrapping the engine's `add_lora`. So the guesses about moved folders no longer apply to it, and one that arrives late is shared.
  Its inodes and links are compared at each request and before each store, because a worker that has evicted an adapter reads it again and tells nobody.
- In vLLM every call to the workers counts as an update unless it is known to be harmless, and so does a sleep that discards the weights.
- In SGLang, so do a check that resets them and the release of their memory.

**What lost.** A private name for each load was built first, and passed the first three cases. It has the hole of the request before the flush. A new name at each flush too
would need one more hook in each engine, and would still miss a silent reload.

SGLang later got that hook after all, since the case that first showed [H620](bug-H620-clear-left-windows.md) expects an updated server to store again. It has no silent reload. From the first flush after an update
it has random keys of its own (`test_it_gets_keys_of_its_own_at_the_first_flush_after_each_update`).

**The cost.** A server of vLLM that is trained while it runs has only its own caches. So has an adapter that is replaced at the same path, which vLLM advises against anyway. A harmless call of your
own to the workers ends a server's caching, with a warning.

**Tests.** `test_an_adapter_that_is_trained_again_gets_other_keys` and its neighbours in `test_lmcache_connector.py`, `test_a_request_stores_nothing_once_its_adapter_has_been_replaced`,
`test_a_server_whose_weights_may_have_changed_neither_loads_nor_stores` and `test_an_adapter_is_shared_only_while_it_stays_in_place`.

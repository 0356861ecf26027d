# W880: a LoRA adapter that was loaded again was answered from its old weights' chunks

**How it showed.** An operator replaced an adapter, loaded it again and reset vLLM's caches, and got wrong tokens. It took a request between the copy and the load, a folder that was
removed after each load, or a path with `~`. Found by an independent test of the real programs, by a model.

**The cause.** [W750's fix](bug-W750-weights-that-change-later.md) named an adapter by its files at the time of the request. The workers have what was there at the time of the load.

**The fix.** The name now belongs to the load (`LoadedFiles`), which we see by wrapping the engine's `add_lora`. A load is shared only if its files are older than the process. Any other has a random name
of its own. Once its files are replaced it has no cache at all, because a worker that has evicted an adapter reads it again and tells nobody. For the same reason the tier looks again before each
store, and the connector for LMCache when a request is first scheduled. A load in place ends the stores in progress. A name on a hub is shared only for its first load in a process.

W750 had also left out code that changes the weights by a call of another name. That list is now turned round: every call to the workers counts as an update unless it is known to be harmless.

**The option that lost,** reasoned: one more private name for replaced files. The chunks from before and after a silent reload would share it.

**The cost.** No cache for an adapter between the replacement of its files and its next load, and one more listing of its folder for each store. A harmless call of your own to the workers ends a server's sharing.

**Tests.** `test_an_adapter_that_is_trained_again_gets_other_keys`, `test_an_adapter_that_is_replaced_and_not_loaded_has_no_key_twice` and `test_a_request_stores_nothing_once_its_adapter_has_been_replaced`.

# W893: four more ways for a LoRA adapter to keep the chunks of other weights

**How it showed.** An adapter was rolled back by deleting the newer of its two files of weights, and vLLM gave wrong tokens. Found by an independent test of the real programs, by a model. The other three were read in the
code, by models: a request with `load_inplace` reads a hub again without `add_lora`; the connector for LMCache checked an adapter only at a request's first step; and servers shared a name on a hub although no
`revision` stood for it.

**The cause.** [W880's fix](bug-W880-adapters-loaded-again.md) took fewer files for the same files, to allow a folder that is deleted after its load. And it knew of loads only through `add_lora`.

**The fix.** The files must be all the same, or all gone. A request with `load_inplace` counts as another load. The connector looks at each step. Without files or a `revision`, an adapter's chunks stay its server's own.

**The cost.** The connector looks at the files of each adapter in use once per step.

**Tests.** `test_an_adapter_that_has_lost_one_of_its_files_may_have_other_weights`, `test_an_adapter_from_a_hub_is_shared_only_under_a_revision`, and the two `test_*_that_each_step_reads_*`.
An older test of a replaced adapter failed now and then. It changed the file between two steps, and a quick lookup left no such moment. It now does so just before the store.

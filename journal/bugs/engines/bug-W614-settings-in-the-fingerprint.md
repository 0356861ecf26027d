# W614: servers with different settings shared their KV cache

**How it showed.** Two servers of SGLang that differed in `--decrypted-config-file` shared pages, and so did two of vLLM that differed in
`--dtype` under a cache in fp8. Both gave wrong tokens. Found by an independent test of the real programs, by a model.

**The cause.** The fingerprints listed the settings that matter. SGLang has 605 flags and about a thousand variables.

**The fix.** They now list those that are harmless. Everything else that the engine has resolved is hashed, with its own variables that are
set, and with samples of the files that any of these name. A setting whose value cannot be compared makes the server share nothing, and is
logged.

**The options that lost,** both reasoned:

- vLLM's own hash of its configuration. It is made for compiled code, so it has the sizes of batches, and promises nothing about a chunk.
- Only the variables that SGLang declares. Its code reads others too, so all with its prefix count, except those that Kubernetes sets.

**The cost.** One cold cache at the upgrade. Servers that differ in a kernel, or in any setting that is harmless but not listed, no longer
share. The lists have run only on a CPU. If a setting differs by machine only on a GPU, that costs hits and never a token.

**Tests.** `test_any_flag_keeps_servers_apart_unless_it_is_harmless`, `test_so_does_any_of_vllms_variables`,
`test_no_two_models_layouts_or_ranks_share_a_page` and `test_a_variable_keeps_servers_apart_unless_it_is_harmless`.

**`--enforce-eager` stays in the fingerprint.** Release 0.3.0 let such servers share, so we tried taking it out, with the settings that vLLM derives from it. Two real servers on a CPU in bfloat16 then
loaded each other's chunks. In 5 of 12 prompts the tokens differed from those that the same server gave without the cache. With its own chunks, 0 of 12 did.

# H1020: SGLang's decode servers refused the guide's settings, and nobody found their pages

**The cause.** Every other server takes `hicache_storage_pass_prefix_keys` out of the settings, and a decode server passes it on. Two of its flags also differ from a prefill server's, which gave it another fingerprint.

**The fix.** The backend accepts that key, and a decode server's fingerprint has the prefill server's two values. Calling those flags harmless would have changed every fingerprint, and left all stored pages unused.

**The test.** `test_a_prefill_server_finds_what_a_decode_server_has_offloaded`. It makes the calls that SGLang's code makes, since no disaggregated pair runs on a CPU.

**The cost,** by reasoning: a decode server names no earlier keys, so each of its saves takes a session.

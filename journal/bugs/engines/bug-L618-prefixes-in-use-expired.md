# L618: a prefix that was in use expired, and so did signposts

**How it showed.** A conversation of short turns in SGLang lost its system prompt after the `ttl`. And a chunk that one server kept finding
could no longer be found by a new one. Found by an independent test of the real programs, by a model.

**The cause.** Only `find` renewed the packs before its keys, and SGLang looks nothing up for fewer than 256 new tokens. A signpost was
renewed only by a process that had to ask for it, which one that knows the pack never does. Eviction goes by the same uses.

**The fix.** `load` and `save` renew the packs of `before` too. A search renews the signposts of the chunks that it finds: those by which it
enters a pack, those that the process knows of, and with `any_key` all. One that has gone is made again. `KvStore` touched a prefix only
when a request began, and now does so during a long answer too.

**The option that lost,** reasoned: listing the signposts of every key that is found, at a read of etcd for each. So a signpost that no user
of its chunk needs or knows of still expires, and the chunk is then found only from its prompt's start.

**The cost.** One opening for each such session every 20 s, or every tenth of the `ttl`. A lookup that begins within a pack reads etcd once
more, in the background.

**Tests.** `test_loads_and_saves_renew_the_packs_before_their_keys`, `test_a_signpost_is_renewed_with_its_chunk`,
`test_so_is_one_that_this_server_has_never_needed` and `test_a_long_request_renews_its_prefix`.

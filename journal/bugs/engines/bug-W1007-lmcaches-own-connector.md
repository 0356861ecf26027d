# W1007: with LMCache's own connector, a request loaded another adapter's chunks

**How it showed.** A model read it in the guide, which only warned of it after [W612](bug-W612-lmcache-keys.md). Tried on two real pairs of
vLLM and LMCache, with LMCache's own connector: after the base model had stored a prompt, a request for a LoRA adapter on the other pair
loaded 256 tokens of it, and its answer differed from the first token on.

**The cause.** That connector's key has only the model's name, the tokens and the request's salt, and the adapter could not tell it from
ours. Leaving out one line of vLLM's settings was enough.

**The fix.** Our connector begins each salt with "shardkeep.salted.". The adapter gives any other key to no space, so its lookup, load
or store fails at once. It logs an error with the setting that is missing, once for each model, and counts the chunks as `unsalted`.
It cannot refuse to start, because engines connect later, and one server may have both kinds.

The adapter takes the mark off before it names a chunk, so what our connector stored earlier keeps its name. The guide had allowed other
connectors that keep requests apart. They stay possible, by giving the mark.

**The options that lost,** all reasoned:

- Accepting any salt of 64 hexadecimal digits, which needs no upgrade of the connector. Gateways send hashes of users' names as salts.
- A mark in the model's name, which no request can set. LMCache takes that name from vLLM's settings in several places, each of which we
  would have had to replace.
- A setting that accepts unmarked keys. It would be the old warning under another name.

**What the mark is not.** It guards against a wrong set-up, and is no secret. A client of an engine with LMCache's own connector can send
it as its salt, and then shares with those who send the same. Nor can the adapter guard the LMCache server's own memory.

**Tests.** `test_lmcaches_own_connector_is_served_nothing_and_the_log_says_why` on real servers, which gave the wrong tokens above without
the fix. `test_a_key_that_no_connector_has_salted_is_neither_stored_nor_found`, and
`test_a_chunk_keeps_the_name_that_it_had_before_salts_were_marked`.

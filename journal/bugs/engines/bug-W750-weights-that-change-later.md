# W750: vLLM loaded old chunks after an update of its weights, or of an adapter

**How it showed.** A model found it by looking for [W613's](bug-W613-weights-changed-during-a-start.md) mistake elsewhere. A real server
that had reloaded other weights loaded its old chunks, and gave wrong tokens. The guide left that to the user, who was to change every
request's salt.

**The cause.** The fingerprint is taken once. And vLLM's hashes have an adapter's name and path but not its weights, so one that was trained
again kept its chunks, even over a restart.

**The fix.** Each request now has a variant, which is part of its sessions' names, or of its salt for LMCache. It has a sample of the
adapter's files, by W613's rule, and a random mark that changes at each update. vLLM tells no connector of an update, so we wrap the
engine's call to its workers, and go by the name of the method. Requests that are in progress then store no more.
The first version remembered that an adapter was unchanged, and took a missing folder for a name on a hub. An independent test showed both,
with a link that was moved and moved back, and with a download that was removed after loading. Each request now checks again.

**The option that lost,** reasoned: taking a reset of vLLM's caches for an update. Operators also reset them for other reasons, and an
update needs no reset.

[W880](bug-W880-adapters-loaded-again.md) has what this fix missed.

**The cost.** A request with an adapter makes the scheduler list that folder. An adapter that is written after a server's start is not
shared with other servers, and nor is anything after an update, even to the same weights.

**Tests.** `test_a_server_whose_weights_were_updated_loads_none_of_its_old_chunks` on a real server,
`test_requests_with_equal_hashes_share_only_if_their_adapters_files_are_equal`, and two in `test_lmcache_connector.py`.

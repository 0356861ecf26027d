# W1008: weights that changed on a hub loaded the old weights' chunks

**How it showed.** A model read it in the guides, which left it to the user to change `revision`. It was then tried with a hub on loopback.
One real engine stored a prompt, other weights were pushed under the same name, and a second engine downloaded those.

| | Model | LoRA adapter | Draft |
|---|---|---|---|
| vLLM's tier | wrong tokens | wrong tokens | equal fingerprints |
| LMCache's connector | wrong tokens | equal keys | the tier's code |
| SGLang | wrong tokens | wrong tokens | equal fingerprints |

"Wrong tokens" was measured on real engines, and the rest without an engine. A stale draft only costs speed, since the model checks its
tokens (reasoned). With `HF_HUB_OFFLINE`, vLLM replaces the model's name with the folder of its commit, so that case was right. A changed
file in a hidden subfolder also left the fingerprint as it was.

**The cause.** The fingerprint took the commit from the model's configuration, where Transformers 5 no longer puts it. vLLM has the commit,
but in a subclass of `str` whose value is the branch's name. An adapter from a hub counted as unchanged if the tier had any `revision`.

**The fix.**

- vLLM resolves the branch of a model or a draft once, and loads that commit, which now enters the fingerprint.
- SGLang keeps no commit. For it, and for any other name in an engine's settings, the commit comes from the hub's cache on the machine.
  A branch that has been written since the process began is trusted only if the cache has had no other commit of that repository.
  Otherwise the server shares nothing, as after [W613](bug-W613-weights-changed-during-a-start.md).
- For vLLM, a hub's adapter is downloaded with vLLM's own function before a worker does that, and is then hashed and watched like a folder.
  The branch's file is watched too, because a worker that has evicted the adapter downloads it again. `revision` plays no part any more.
- With ModelScope, whose cache has no commits, the downloaded folder is hashed. SGLang already gave us that folder.
- Hidden files and subfolders count, except a list of those that tools and file systems keep.

A fingerprint changes only where it was blind: for a hub's branch, and for a folder with such hidden files. It stays for other folders, and
for a commit that the settings spell out.

**The options that lost,** all reasoned:

- Asking the hub. Its answer may be newer than what the engine has loaded.
- Hashing the commit's folder. Machines download different parts of a repository, so equal engines would share nothing.
- Doubting every branch that was written during the start. A new container always downloads its model then, and would never share.
- Reading an adapter's commit from the cache without a download. Its first request would look up the last commit's chunks, and then run on
  the new one.
- Wrapping the hub's library to see each download, which is exact but replaces another project's functions.

**What remains.** Weights that an engine streams from an object store leave neither files nor a commit, so `revision` still stands for them.
Two narrow cases are reasoned, and were not tried. SGLang's backend is misled if the scheduler's process makes a repository's first download,
and somebody deletes that and then downloads another commit, all before the backend starts. And if a worker of vLLM reads an evicted adapter
again and gets other weights, the requests that have already loaded a prefix go on from it, as they do from vLLM's own cache. They store nothing.

**Tests.** `test_weights_on_a_hub_load_only_the_*_of_their_commit` for vLLM and SGLang, and
`test_a_model_on_a_hub_loads_only_the_chunks_of_its_commit` for LMCache, each on real engines. `test_hub_identity.py` has the changes during
a start, and `test_a_fingerprint_follows_hidden_files_and_subfolders` the hidden files. ModelScope's library is a stand-in in its test.

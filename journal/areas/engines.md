# The KV caches of inference engines

**What holds now.** For vLLM, [a session holds a branch](../decisions/engines/vllm.md) of the tree of prompts, and is named by the hash at
which it begins, so there is no index. SGLang and LMCache name no requests, and share [one store of packs and
signposts](../decisions/engines/flat-keys.md). Every failure is a miss.

**What lost.** An index of chunks, and sessions that are named by a request's id.

**What its bugs have in common.** The wrong answers all come from a key that left out something on which the cache depends: weights, an
adapter, an image, a setting, the hardware or the layout of ranks. So the fingerprint covers all that is not known to be harmless. The
others are holes in a branch that hid what lay behind them.

<!-- tools/journal-index writes the rest of this page. -->

## Decisions

- [SGLang and LMCache keep their chunks in packs, found without an index](../decisions/engines/flat-keys.md)
- [The cache in training, and erasing a user](../decisions/engines/training.md)
- [The tier for vLLM finds a prompt's KV cache by its hashes](../decisions/engines/vllm.md)

## Bugs

- [W5: vLLM answered from another user's image](../bugs/engines/bug-W5-vllm-images.md)
- [W6: vLLM on several machines loaded another prompt's cache](../bugs/engines/bug-W6-vllm-several-machines.md)
- [H189: chunks that vLLM offered out of order were stored twice, and hid a branch](../bugs/engines/bug-H189-chunks-out-of-order.md)
- [W303: a gap in a branch of the KV cache hid other branches](../bugs/engines/bug-W303-gaps-in-a-branch.md)
- [W611: behind a slow link, LMCache's adapter stored another prompt's bytes](../bugs/engines/bug-W611-lmcache-reused-memory.md)
- [W612: with LMCache, a request loaded the chunks of another adapter, embedding or image](../bugs/engines/bug-W612-lmcache-keys.md)
- [W613: old weights' chunks were stored under the new weights' fingerprint](../bugs/engines/bug-W613-weights-changed-during-a-start.md)
- [W614: servers with different settings shared their KV cache](../bugs/engines/bug-W614-settings-in-the-fingerprint.md)
- [L616: `save` confirmed chunks that no other server could find](../bugs/engines/bug-L616-saves-that-nobody-finds.md)
- [L617: a stranger's prompt erased a conversation in vLLM](../bugs/engines/bug-L617-a-prompt-erased-a-conversation.md)
- [L618: a prefix that was in use expired, and so did signposts](../bugs/engines/bug-L618-prefixes-in-use-expired.md)
- [L619: a prompt of over 131,072 blocks was never found whole](../bugs/engines/bug-L619-long-prompts.md)
- [H620: SGLang's `clear` left the pages of sliding windows](../bugs/engines/bug-H620-clear-left-windows.md)
- [H621: time in vLLM's queue used up `timeout`](../bugs/engines/bug-H621-time-in-the-queue.md)
- [W750: vLLM loaded old chunks after an update of its weights, or of an adapter](../bugs/engines/bug-W750-weights-that-change-later.md)
- [H751: one SGLang server's switch of role deleted every server's pages](../bugs/engines/bug-H751-a-switch-of-role-cleared-all.md)
- [H752: a gap in a branch of release 0.2.0 could never be filled](../bugs/engines/bug-H752-gaps-that-0.2-left.md)
- [W880: a LoRA adapter that was loaded again was answered from its old weights' chunks](../bugs/engines/bug-W880-adapters-loaded-again.md)
- [W881: a small change to the weights kept the fingerprint](../bugs/engines/bug-W881-a-small-change-of-the-weights.md)
- [L882: a hybrid model's answer was stored where no next turn looked](../bugs/engines/bug-L882-parts-of-chunks.md)
- [L883: a rival hid a prompt that was looked up in two calls](../bugs/engines/bug-L883-a-lookup-in-two-calls.md)
- [L884: a KV store could delete the session that another server had just made anew](../bugs/engines/bug-L884-deleted-by-name.md)
- [W885: weights that were mounted during an engine's start passed for the loaded ones](../bugs/engines/bug-W885-a-mount-during-a-start.md)
- [L888: chunks behind a hole stayed hidden if it was filled beyond its end](../bugs/engines/bug-L888-a-hole-filled-beyond-its-end.md)
- [W892: servers with other hardware or attention backends shared their KV cache](../bugs/engines/bug-W892-other-hardware.md)
- [W893: four more ways for a LoRA adapter to keep the chunks of other weights](../bugs/engines/bug-W893-adapters-that-change-unseen.md)
- [H897: chunks behind an evicted pack stay hidden if the hole is filled beyond its end (open)](../bugs/engines/bug-H897-a-pack-behind-an-evicted-one.md)
- [W950: models that differed only in a subfolder shared their KV cache](../bugs/engines/bug-W950-subfolders-of-a-model.md)
- [W955: SGLang's backend, attached late, could miss a change of the weights](../bugs/engines/bug-W955-sglang-attached-within-an-update.md)
- [W956: rolling a LoRA adapter back gave other servers wrong tokens](../bugs/engines/bug-W956-an-adapter-swapped-under-a-request.md)
- [W959: SGLang's backend, attached after a reset of the weights, gave other servers wrong tokens](../bugs/engines/bug-W959-sglang-attached-after-a-reset.md)
- [W980: `KvStore` confirmed a chunk whose place another had taken](../bugs/engines/bug-W980-a-branch-refilled-to-the-same-length.md)
- [W981: a trainer's state was taken for a model's weights](../bugs/engines/bug-W981-a-trainers-state-taken-for-weights.md)
- [W1005: with unequal pipeline stages, vLLM 0.32 gave another server wrong tokens](../bugs/engines/bug-W1005-unequal-pipeline-stages.md)
- [W1007: with LMCache's own connector, a request loaded another adapter's chunks](../bugs/engines/bug-W1007-lmcaches-own-connector.md)
- [W1008: weights that changed on a hub loaded the old weights' chunks](../bugs/engines/bug-W1008-weights-that-change-on-a-hub.md)
- [H1020: SGLang's decode servers refused the guide's settings, and nobody found their pages](../bugs/engines/bug-H1020-decode-servers-shared-nothing.md)
- [H1021: each of SGLang's ranks stored a hybrid model's MLA cache, and hashed all the weights](../bugs/engines/bug-H1021-every-rank-did-it-all.md)
- [H1022: SGLang's KV cache in MXFP8 was refused, with a misleading error](../bugs/engines/bug-H1022-mxfp8-was-refused.md)
- [W3009: a `ChunkStore` served one prompt's bytes under another's keys](../bugs/engines/bug-W3009-chunks-under-other-keys.md)
- [H3042: an interrupted `ChunkStore.save` can hang (open)](../bugs/engines/bug-H3042-an-interrupted-save-can-hang.md)
- [W4047: with the defaults, `erase` left all that a `KvStore` had stored](../bugs/engines/bug-W4047-erase-looked-under-another-prefix.md)

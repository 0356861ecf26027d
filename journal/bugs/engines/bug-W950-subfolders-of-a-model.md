# W950: models that differed only in a subfolder shared their KV cache

**Found by** a reading of the connectors, by a model.

**How it showed.** Six versions of a model whose weights in subfolders differed had one fingerprint. Both engines load such weights, as
for Kimi-Audio's encoder, so a server would have loaded another version's chunks. It was shown on `fingerprint`, and not on a running engine.

**Cause.** `files_of` listed only the top of a folder. So a change in a subfolder during a start went unnoticed too.

**Fix.** A folder with a `config.json` or with weights is hashed with its subfolders, also through links. Left out are hidden entries and
`__pycache__`, which differ between copies of one model, what the process may not read, and links that lead back up. A model without other subfolders keeps its fingerprint.

| Option that lost | Why |
|---|---|
| Descend into every folder that a setting names | A setting may name a cache, or / |
| Descend into a LoRA adapter too | Engines read only its top. It is compared at every step, and a trainer adds checkpoints beneath it |
| Only the files that the index of the weights lists | Code for particular models names subfolders of its own |

**Cost.** A start also reads what no engine needs, such as Llama's `original`. Servers whose copies differ in such a folder share nothing.

**Tests.** `test_a_fingerprint_follows_the_weights_in_subfolders` and `test_so_does_one_whose_weights_in_a_subfolder_changed` fail without the fix.

# W959: SGLang's backend, attached after a reset of the weights, gave other servers wrong tokens

**Found by** a reading of the connectors, by a model, and then shown on two running engines.

**How it showed.** One engine got `check_weights` with `reset_tensors`, which fills weights with noise. Both engines then attached the backend. The first
stored a prompt's pages under the shared keys, and the second loaded them and answered wrongly from its first token. Without the reset it was right, with 640 cached tokens.

**Cause.** The backend watches only from its import on, and a reset leaves no trace. An update of only a draft model leaves its note on that model,
which was not looked at, although it may share its embeddings with the main one. That case was shown only on SGLang's classes.

**Fix.** The package's plugin, which each of SGLang's processes runs at its start, makes a reset leave a note on the model. The backend looks for both notes, on the draft models too.
A server whose `SGLANG_PLUGINS` leaves the plugin out, against the guide, still cannot tell of an earlier reset.

**Tests.** `test_so_does_one_that_is_attached_after_a_reset` and `test_so_does_one_that_is_attached_after_an_update_of_only_the_draft`, which fail without the fix.

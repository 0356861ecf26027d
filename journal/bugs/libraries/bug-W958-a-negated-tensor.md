# W958: a lazily negated tensor was stored with the opposite sign

**Found by** an independent test of the clients, by a model.

**How it showed.** `append(z[:1].conj().imag)` stored the imaginary part of `z` itself.

**Cause.** PyTorch only marks such a view as negated, and DLPack drops the mark.

**Fix.** Such a tensor is *invalid*, to write or to read into, and the error names `resolve_neg`.

**Test.** `test_a_tensor_is_never_stored_with_the_opposite_sign`, which fails without the fix.

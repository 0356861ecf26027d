# H1022: SGLang's KV cache in MXFP8 was refused, with a misleading error

**How it showed.** The backend did not start with such a pool, and blamed `--hicache-mem-layout`, although MXFP8 allows only one layout. A
model found it by reading SGLang's pools, and showed it without an engine.

**The cause.** Other pools give one address for each half of a page. This one gives a list: the values, and their scales, which lie in
another buffer. The backend's `TypeError` was taken for a pool that cannot be read in place.

**The fix.** The lists are flattened, so a page has four pieces instead of two. It is still moved without a copy.

**The option that lost,** reasoned: only a better error. The store already takes a page in any number of pieces.

**Test.** `test_a_page_in_mxfp8_takes_its_scales_along` compares every byte of the target's values and scales. It uses SGLang's own method
for the addresses, on a pool that it has made from an ordinary one, since the constructor needs a GPU. No engine has run with MXFP8.

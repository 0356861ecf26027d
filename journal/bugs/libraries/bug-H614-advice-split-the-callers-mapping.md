# H614: a mapping could not grow after a restore into it

**Found by** an independent test of the real programs, by a model.

**Cause.** `restore` and `read_batch` asked for huge pages on the fresh part of the caller's buffer. Advice on a part of a mapping splits
it, and `mremap` refuses a range of several mappings with EFAULT.

**Fix.** The library gives no advice on memory that is not its own. The advice cannot be taken back, since `MADV_NOHUGEPAGE` sets
another flag. Advising the whole mapping could make the application's heap take more memory.

**Cost.** Where huge pages are set to `madvise`, a read into untouched memory is again as slow as it was before
[that advice](../../decisions/network/cold-start.md), which is two to three times the time for used memory. That was not measured anew. A caller can give the advice itself.

**Tests.** `test_a_mapping_can_be_resized_after_a_read` fails without the fix. The test that demanded the advice now demands that there is none.

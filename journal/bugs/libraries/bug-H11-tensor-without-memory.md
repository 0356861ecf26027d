# H11: a tensor without memory of its own crashed Python

**How it showed.** Appending a DTensor ended the process with a segmentation fault. Found by the outside review of `0f9f5e8`.

**The cause.** Such a tensor exports a size and a null pointer, and the binding read from that.

**The fix.** It is refused as *invalid*, with the advice to give its local part.

**Tests.** `test_a_tensor_without_memory_of_its_own_does_not_crash_the_process`.

**The cost.** There is none. No other attempt was made.

**What further testing found.** A slice of such a tensor has its offset as its address, and still crashed. It is refused too.
Test: `test_a_slice_of_a_tensor_without_memory_does_not_crash_the_process`.

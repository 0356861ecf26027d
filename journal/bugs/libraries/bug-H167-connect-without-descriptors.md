# H167: `connect` threw an exception if the process had no descriptor left

**How it showed.** In C++ an exception left a function that returns its errors, and Python raised a bare `RuntimeError`. Independent testing suspected it.

**The cause.** The event loop and the client's thread report a refusal of the system by an exception, which nothing caught.

**The fix.** `connect` fails as *unavailable*, and names the cause.

**Tests.** `test_connecting_without_descriptors_is_unavailable_and_leaks_none`.

**The cost.** None.

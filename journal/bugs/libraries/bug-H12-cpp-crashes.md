# H12: three ways to crash or hang the C++ client

The outside review of `0f9f5e8` found all three. The simulator does not run the layer that has the threads.

- **`place` dropped its stream,** which was freed in the middle of its own code. The stream now stops its other reads at
  once, so that it touches no buffer after its destruction, and is freed when `place` has returned.
- **An empty callback** threw on the client's thread, which ended the process. It now discards the outcome.
- **A handle that a fork had inherited** waited for ever for a thread that the child does not have. Only the Python binding
  checked for that. Every call now fails as *invalid* there, and destructors leave the inherited state alone.

**Tests.** `PlacedStream.MayBeDroppedByItsPlaceFunction`, `Api.AnEmptyCallbackDoesNotAbortTheProcess` and
`Api.AHandleThatAChildHasInheritedFailsAndDoesNotHang`.

**The cost** (reasoned). Up to three calls of `getpid` for each call.

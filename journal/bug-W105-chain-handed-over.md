# W105: in C++, a chain that is handed to another thread can leave a hole (open)

**How it shows.** A write fails. Another thread then makes a write of its own on the same handle. The application hands the first chain to a third thread, or
to a callback of another handle, and the `pipelined` write that it makes there is stored. Without the unrelated write it fails, as it should. It is what
[W50](bug-W50-chains-of-callbacks.md) leaves, and the developer who fixed that found it.

**Why no fix exists** while `pipelined` is only a flag. Take the calls above: thread A's write fails, thread B's succeeds, and thread C makes a `pipelined`
one. If C goes on with A's chain, its write must fail. If it goes on with B's, it must succeed, since a write that starts after a failure was reported is
independent of it. The library gets exactly the same calls in both cases. Callbacks of another handle are no different: a write there may continue the chain
of whoever made that call, or one that the previous callback began, as in a loop that copies a session.

**Options that lost** (reasoned). Failing whenever any thread's last pipeline has failed would close the hole. But one thread that failed and never wrote again
would then fail all such writes on the handle for good. An argument that names the chain would be a new interface, and would not help callers that use the flag.

**How to avoid it.** Keep a chain on one thread, or in the callbacks of its handle, as [the guide](../docs/guides/cpp.md#asynchronous-calls-and-pipelines) says.

**Tests.** `HandedOverChain.LeavesNoHoleWhileAThirdThreadWrites` is the first case, and is expected to fail.
`BadInput.ANewThreadDoesNotContinueThePipelineOfOneThatHasEnded` makes the same calls, and is the second. No change can make both pass.

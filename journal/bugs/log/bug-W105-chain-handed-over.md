# W105: in C++, a chain that is handed to another thread could leave a hole

**How it showed.** A write fails. Another thread then makes a write of its own on the same handle. The application hands the first chain to a third thread, or
to a callback of another handle, and the `pipelined` write that it makes there is stored. Without the unrelated write it fails, as it should. It is what
[W50](bug-W50-chains-of-callbacks.md) leaves, and was found during that fix.

**Why no fix existed** while `pipelined` was only a flag. Take the calls above: thread A's write fails, thread B's succeeds, and thread C makes a `pipelined`
one. If C goes on with A's chain, its write must fail. If it goes on with B's, it must succeed, since a write that starts after a failure was reported is
independent of it. The library gets exactly the same calls in both cases. Callbacks of another handle are no different: a write there may continue the chain
of whoever made that call, or one that the previous callback began, as in a loop that copies a session.

**The fix.** The caller names the chain. `Session::pipeline` returns a value, which is the handle's count of reported failures, and a write that is given
it fails if that count has risen. The core has always taken that count. The flag is gone, and with it the table of pipelines by thread, its mutex, its
handling of forks, and the wrapper that put each callback into its caller's pipeline. Those were the fixes of W22, W26, W50 and H50, each a better guess
at something that only the caller knows. The value also names its handle, and another handle refuses it: its count would mean nothing there.

**Options that lost** (reasoned). Failing whenever any thread's last pipeline has failed would close the hole. But one thread that failed and never wrote again
would then fail all such writes on the handle for good. Keeping the flag beside the value would keep the hole for those who use it. A pipeline that fails
only for its own writes would spare unrelated threads, but an append's index depends on every write ahead of it, whoever made it.

**The cost.** C++ programs that set the flag no longer compile, and the changelog has the step. Python takes the value for its callers.

**Tests.** `HandedOverChain.LeavesNoHoleWhileAThirdThreadWrites` is the first case, and `BadInput.APipelineThatBeginsAfterAFailureGoesOnInAnotherThread`
the second. `BadInput.ThePipelineOfAnotherHandleIsRefused` has the new mistake that a caller can make.

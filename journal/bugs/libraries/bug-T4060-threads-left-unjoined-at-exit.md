# T4060: ThreadSanitizer reported a leaked thread if a program exited with a live client

**Found by** the project's CI, in `ChainOfCallbacks.LeavesNoHoleIfAnotherCallbackBeginsAPipeline`.

**How it showed.** The test passed, and then the sanitizer printed "thread leak". That repeated in 1 of 100 runs under load. A user's
program got the same report, and the status 66, every time that it exited while its first client was alive. Nothing hung or was lost.

**Cause.** ThreadSanitizer looks one second after the exit has begun. It calls a thread leaked if that has ended, and is neither
joined nor detached. The client had four such kinds:

| Thread | How long it stayed unjoined |
|---|---|
| The one that grows the table of descriptors, new in 0.4.0 | From a few milliseconds after `connect` until the client ended. This was CI's |
| A lookup's inner thread, which existed so that a fork could wait for its end | Until the outer one got a core |
| Workers | While the pool stopped them one after another |
| An import's writing thread | While the caller's source was being read |

The test returned with a write in flight. If its cluster went first, that write kept the client alive beyond the exit.

**Fix.** All four are now detached from their start (`src/io/net/detached_thread.h`). Whoever joined one now waits for its body, and then until
the kernel no longer knows its id. So a closed client still leaves no thread, and [a fork](bug-H606-fork-beside-a-first-call.md) still waits for the
resolver's last lock. A lookup needs one thread in place of two. The client's own thread is still joined, since it ends only when the client is destroyed.

The fixture of the tests on clusters now waits, while the cluster still runs, until no client's thread is left. The chain's fixture closes its
session first, because the write also used a buffer that the fixture freed.

**What lost.** Calling `detach` after the start leaves a moment in which the thread may end. Having the loop join the first thread when it is done fails if a
callback calls `exit`. An exit handler that waits for lookups would wait for a dead name server. Mending only the fixture would have left the report to users.

**Cost.** Stopping a worker may take a short sleep more. That was not measured.

**Tests.** `AProgramExits.*` runs a program whose client's joins are held up. Under ThreadSanitizer it failed in 8 of 8 runs without the fix, with CI's stack.
With only the first thread taken out, its stories of lookups and of workers failed, in 4 of 4. The import's case is from reading the code. Also `DetachedThread.*` and `ClusterFixture.*`.

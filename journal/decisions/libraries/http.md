# Sessions over HTTP

**`shardkeep serve` stores nothing. The caller's generation says who may write, and an append's index says whether it is a repeat.** Agent platforms are written in Go and Node.js, often without
native libraries. At 39d4699b they had only blocking calls of C, and a Go service died at 10,000 threads when 12,000 resumes met a short stall (measured once).

## Appending once

| Design (all reasoned) | Outcome |
|---|---|
| The server remembers ids of requests | Lost with a restart, which is when a caller repeats |
| Ids in the session, as names of blocks or in the mark | Takes the caller's names, or changes the protocol and what is stored |
| **The request states its first index. If the session is longer, the server compares the blocks** | Needs no state. A repeat costs a read. Appends to one session cannot overlap, so callers batch them in a commit |

The comparison covers a commit's overwrites too, or a different commit with the same appends would be told that it had succeeded. A commit that truncates needs none, since it gives the same blocks again.

**A repeat could be overtaken by its own original (W1852, before the release).** An independent test, by a model, stalled a request in its body, repeated it, and went on writing. The original then ended,
and truncated the later appends away. The server now notes each write when its head arrives, and a repeat withdraws it. A request of which nothing has arrived can be fenced only by a resume, as in the library.
Numbering all writes would cover that too, but every caller would have to count, and could not overwrite two blocks at once. That is [W1945](../../bugs/libraries/bug-W1945-a-request-held-back-whole.md).

## Claiming again

A server without a handle claims the caller's generation, which also settles any write in doubt. It keeps both numbers for that caller, because the answer with the new one may be lost.
If it dies between the claim and the answer, the caller hears *fenced* with its own label. The server cannot go on by itself there: two workers may share a label, and the stale one would take the session back.

A read never claims. A first draft compared its generation with the session's while a claim for the same caller was in progress, and would have called that caller fenced. It now waits for that claim.

A deletion takes no condition, since the library has none. A claim followed by a deletion would only look like one, so the header is refused there, as is every unknown parameter.

## Fibers

12,000 requests must wait on few threads. The core's callbacks would have made each route a state machine. Coroutines of C++20 are barred, since GCC 12 miscompiles them. So each connection is a fiber of
Boost.Context, on one thread, and routes read like blocking code. That adds one small static library to the build.

## Tokens

Each token has its own client and handles. Sharing one client would save connections, but the server would then have to enforce prefixes and read-only tokens itself. The price is a limit of 64 tokens at once.

## The same for C

C's calls that do not block take the blocking ones' arguments, with a queue and a tag in place of the error. Results go through the same pointers, so a completion is only a tag and an outcome. Callbacks
lost, because Go and Node.js must not be entered from a foreign thread. Giving every blocking call a special error pointer lost too: it needs no new names, but a caller's uninitialised struct could pass for one.

**A first draft could leave a hole (W1856, before the release).** A write failed on the client's thread before the caller had started the next, which then took its index. An independent test, by a model, saw that in 2 of 200 rounds.
A handle's queued writes now share a pipeline until the caller has taken a failure.

## Figures

`bench/http/beside_the_library.py` calls from Go over a Unix socket, in turn with the library through Python. The cluster has TLS.

| Two runs, on 32 virtual cores | Library | HTTP | Bound |
|---|--:|--:|---|
| An append of 4 KiB, median of 5,000 | 1.45, 1.24 ms | 1.93, 1.60 ms | At most 0.5 ms slower: met, with 0.48 and 0.36 |
| A resume of 1 GiB, median of five | 208, 170 ms | 474, 417 ms | At most 1.5 times as long: **missed**, with 2.3 and 2.4 |

A third run, the first in order, reached its limit of 50 s and gave no figures. Nothing else ran on the virtual machine, but its host was short of processors. With the benchmark of forks that came before each run,
the cores waited 176 and 45 s in all for the host, and 470 s in the run that gave nothing. So the times may be too long. An earlier run at a load of 70 missed the resume's bound too, with 1.8. [A later quiet run](../../runs/bounds-of-claims-forks-and-http.md) gave 0.34 ms and 2.6 times.

The server's thread takes 0.23 s for each GiB, over half of it in the kernel's copy, so it carries about 4 GiB/s. The caller takes about as much.
12,000 resumes from Node.js outlasted a stall of 3 s, with under 100 threads in both processes together (`RESUMES=12000`, in `tests/processes/http`). So did 12,000 from Go through C's queue, with Go held to 60 threads.

# A slow call is explained afterwards, from the requests that were awaited

## The problem

With half of a session's nodes frozen, a resume took 1.5 s (measured). The only evidence was a counter of the whole process.

## The options

| Option | Why it lost or won (reasoned) |
|---|---|
| A trace that each step of a call adds to | It touches every operation, and calls share their rounds, listings and pipelines |
| Noting requests in the transport | A request to a frozen node stays open after its round has ended, so that node would be blamed for a slow etcd |
| **Noting for how long a caller awaits each request, and sorting those by session once a call is slow** | One hook in `Peer`. It cannot tell two calls on one session apart |

It costs each request an allocation while it is on, and one comparison while it is off. That was not measured.

In Python the client's thread runs no Python code, so reports are queued, and handed over by the next thread or task whose wait ends.

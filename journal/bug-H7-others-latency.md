# H7: other sessions' reads slow down when racks lose power (open)

**How it showed.** On links of 10 Gbit/s with TLS, their read p99 was 2.6 to 3.6 times the usual. The brief promises their normal
latency. Found by the outside review of `0f9f5e8`.

**The cause.** By the review's traces, it is mostly the queues of the displaced sessions' resumes, and then all damaged sessions
rolling within 0.6 s. Repair's own bytes matter less.

**The fix.** None has been attempted yet. The review's trial kept a stream's first queues short and spread the rolls over 3 s. It
gave 1.5 to 2.6 on real processes, and repair took two to four times as long.

**Tests.** `PowerFailure.*`, which is expected to fail.

**The cost.** None so far.

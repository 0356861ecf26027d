# H1420: a small stream kept its neighbours waiting on a slow link

**A stream of up to 2 MiB asked for all its bytes at once, so the host's other reads waited for as long as the link needed for those.** Nothing was lost. In the simulator that was 17 ms on 1 Gbit/s, 168 ms on 100 Mbit/s
and 1.7 s on 10, where it had been 2, 5 and 32 ms. Hedges then asked for up to half of the bytes again. No release has had it.

It came with [fewer requests for a resume](../../decisions/network/fewer-messages.md#slow-links), and a trial beside a reader found it. Now a stream goes at once only if an eighth of it fits into the window, and no piece has met a queue.
That costs rows of small pieces, on purpose: 16 Gets for 1 MiB and 24 for 2 MiB, in place of 8. The test of the counts holds each size, with and without failures.
`SmallSession.ItsStreamKeepsNoNeighbourWaitingOnASlowLink` fails without the mend.

# Flow control on any network

0.1.0's [windows](windows.md) had about seventy constants fitted to links of 500 Mbit with queues of 20 ms. They compared each
piece's round trip with one least round trip for all holders, which never rose. So distance, a queue on the way back and a wait for
a core all looked like a queue, and when 10 ms of delay appeared under running clients, reads went from 10 ms to 10 s.

The design that replaces them is described in [the documents](../docs/internals/flow-control.md).

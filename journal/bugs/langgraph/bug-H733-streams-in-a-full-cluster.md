# H733: refused streams kept `prune` from working in a full cluster

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**How it showed.** Users went on sending streams to a full cluster. After about 1,500 of them, `prune` was refused as full too. Found by an independent test of the real programs, by a model.

**The cause.** Each stream appended two empty blocks, which a full cluster takes from the reserve that erasures need.

**The fix.** The record that opens a stream has one byte, so a full cluster refuses it like any write. It is emptied when the stream closes. Remembering in
the saver that the cluster is full lost, by reasoning: a service may make a saver for each request. Other clients' empty blocks can still use the reserve up.

**Tests.** `test_a_stream_that_a_full_cluster_refuses_takes_nothing_of_its_reserve`.

**The cost.** A stream makes one more write, which was not measured. In a full cluster it raises `Full` before its first node.

# L9: clients' load starved the repair of blocks with no margin

**How it showed.** With readers filling the links, blocks that had lost two racks were still not rebuilt when a third failed
90 s later. The outside review of `0f9f5e8` found it.

**Cause.** Repair's flow has a weight of 1/8 against 4 for each reading process, however urgent its blocks are. The least
rate that such blocks once had was lost in `7a761d6`.

**Fix.** While a node fetches for a block with no margin, its window is never below what 1 MB/s needs at the present round
trip. This changes only the pace.

**Tests.** `CrawlingRepair.BlocksWithNoMarginAreRebuiltWhileReadersFillTheLinks`, in the simulator. The run with TLS on
saturated cores that first showed it was not repeated.

**Cost (reasoned).** While some block has no margin, each node that rebuilds takes up to 1 MB/s from a full link. That is
0.8% of 1 Gbit/s, but a quarter of the test's links.

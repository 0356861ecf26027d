# L12: a truncation could leave the critical window bulk for good

**How it showed.** A truncation during an outage of three racks, or in a full cluster, left the last blocks bulk. Long after
the cause had gone, three other racks destroyed them. The outside review of `0f9f5e8` found it. The simulator's model does
not require a block to be critical again after a truncation.

**The cause.** A truncation first writes those blocks again as critical. It must succeed even if it cannot, because it is how
a session gets rid of lost blocks and how a full cluster is emptied. Nothing tried again.

**The fix.** An owner looks for bulk blocks in the window after each truncation and after a resume, and promotes them in
the background. It tries again every 20 s at most, until they are critical, have left the window, or are lost for good.
A block that the caller has demoted must stay bulk, so such a record now says so, and compaction keeps that note. A late
promotion is an ordinary write of the same bytes, and does nothing if the block has changed since it was read.

**What it left.** Only owners write. While a session had none, its blocks stayed bulk until the next resume
([L35](bug-L35-window-without-an-owner.md)). [H35](bug-H35-promotion-in-a-full-cluster.md) and
[L37](bug-L37-demoted-outside-the-window.md) were faults of this fix.

**Tests.** `CriticalWindow`, `LatePromotion`, `Demotion.InsideTheWindowOutlastsCompactionAndResumes`, and on real processes
`such_a_time` and `truncation_in_a_full`.

**The cost** (reasoned). A new field in the header of a demotion. A block that an older client has demoted inside the window
becomes critical again at the next resume. In a full cluster, an owner that owes a promotion asks a gateway for room every 20 s.

**Since then,** [a class is a function](../../decisions/log/class.md), which has replaced this fix and renamed its tests.

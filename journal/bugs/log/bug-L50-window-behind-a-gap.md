# L50: a window stayed bulk if its owner had resumed during the outage

**How it showed.** A session was resumed while the nodes of its older blocks were out, and a truncation brought those blocks into the
critical window. They stayed bulk after the nodes were back. Independent testing of the clients found it, as a remainder of
[L12](bug-L12-late-promotion.md).

**The cause.** Such an owner has no headers for the blocks, and so does not know their classes. Its pass over the window skipped them,
found nothing to do, and never ran again.

**The fix.** A pass that meets a hidden block asks for the missing headers, and is repeated like one that has met a lost block. That only
reads, and a promotion still needs a certain version. Meanwhile the steward adds the parity ([L35](bug-L35-window-without-an-owner.md)).

**Tests.** `WindowBehindAGap`. `LatePromotion.IsDoneByAnOwnerThatResumedDuringTheOutage` has the case in which the owner does get the
headers, which worked before.

**The cost** (reasoned). While a gap hides a block of its window, an owner keeps asking that extent's holders for listings, and a gateway
for the manifest. That ends when the headers are back, or the blocks are overwritten or have left the window.

**Since then,** [a class is a function](../../decisions/log/class.md), which has replaced this fix and renamed its tests.

# L37: a late promotion passed over blocks that were demoted outside the window

**How it showed.** Independent testing attacked the fix of L12 on real processes. Blocks were demoted outside the critical window, and a truncation
in a full cluster brought them into it. They stayed bulk after there was room, and three racks destroyed them.

**The cause.** Every demotion by the caller was noted as a request to stay bulk inside the window.

**The fix.** Only a demotion inside the window is noted so. It costs nothing.

**Tests.** `Demotion.OutsideTheWindowDoesNotStopALatePromotion`.

A block that was demoted inside the window and has left it since was still passed over. That is [L36](bug-L36-demoted-in-the-window.md).

**Since then,** [a class is a function](../../decisions/log/class.md), which has replaced this fix and renamed its tests.

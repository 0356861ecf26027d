# H821: a truncation gave up its wait for parity after a second

**How it showed.** Just after racks had died, a truncation returned as unprotected after 1.2 s, although it is promised 10 s. The promise was weakened to allow that. A model's review listed
that as a bug, and a story in the simulator, with four racks out for 4 s, showed it.

**The cause.** The steward had one refusal for "too few nodes answer" and "too few have room", and any refusal ended the wait. Silence often passes within seconds.

**The fix.** While a holder is silent or down, the steward says that it is still at work. Paused repair and full nodes still end the wait at once. Always waiting lost, because every
truncation that frees room in a full cluster would take 10 s.

**What it cost.** While holders are down and the parity has nowhere else to go, each truncation that needs it takes its 10 s.

**Test.** `TruncatedWindow.WaitsForRacksThatAreOutForSomeSeconds`.

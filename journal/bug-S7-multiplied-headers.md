# S7: repair stored many times a tenant's quota

Found by the outside review of `0f9f5e8`. **It is only partly fixed.**

**Cause.** A tenant put each header on one slot only, and repair gave each ten copies, which no quota limits.

**Fix.** An honest record was on more than k slots. So repair adds copies of a header, or of an empty block, only if the
slots that have it, and those that are silent, moving or rebooted, are at least k. A tenant can therefore no longer
multiply its data by itself. The steward counts its forged empty blocks as lost.

**Why it is safe.** Nothing is freed. An honest header is passed over only if more of its copies were corrupt at once
than its class tolerates, and it then keeps those that it has. A parked node now also stays while a header lacks copies
and its slot has none, so that its slot goes on counting.

**What remains.** A node that takes over a slot, or has lost its memory, gets every header (R9), because it may have had
any of them. So each such failure can add one more quota's worth, up to one for each slot.
`ThinHeaders.NorAfterItsHoldersHaveRebooted` shows that, as an expected failure. To refuse those copies by quota would
leave an honest tenant at its quota without repair. A cure needs a lasting record that the session was forged.

**Tests.** `ThinHeaders.RepairDoesNotMultiplyWhatATenantMayStore`. The fix costs nothing (reasoned).

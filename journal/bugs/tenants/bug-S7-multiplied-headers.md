# S7: repair stored many times a tenant's quota

Found by the outside review of `0f9f5e8`.

**Cause.** A tenant put each header on one slot only, and repair gave each ten copies, which no quota limits.

**The first fix was half of one.** An honest record was on more than k slots. So repair adds copies of a header, or of an empty
block, only if the slots that have it, and those that are silent or rebooted, are at least k. But a node that took over a slot, or had
lost its memory, still got every header, and each reboot excused one more missing copy. After all 14 holders had rebooted, the tenant
had 13 times its quota (simulated). Refusing those copies by quota lost, since an honest tenant at its quota would get no repair.

**Fix.** A record is *forged* if it has too few copies even with those excuses, and with as many corrupt ones as the tolerance: fewer
than seven with the usual code. Its header moves with its slot, and no other node gets it. Failures wear that evidence away, so the
steward first notes in the manifest that the extent is forged. From then on, only records of that extent that are on k slots get copies.

**Why it is safe.** Nothing is freed, and an extent without such a record is repaired as before. An honest record looks forged only
if four of its copies were corrupt on running nodes, or if all had been silent and their slots have since moved for good. Both are
beyond the tolerance. The note is a compare-and-swap on the slots that were listed, so a steward with an old manifest cannot make it.

**What a tenant could still gain after that.** It can put each header on seven slots, and reboots then bring it to all 14, as they do with honest
headers. That doubles its quota at most. With k = 3 it is 2 and 9 slots. 
`ThinHeaders.AreNotMultipliedIfEachIsOnSevenSlots` shows it. Two cures were considered and not built. If headers were
charged at a multiple, an honest tenant with tiny blocks would be stopped at as little as a third of its quota. If a rebooted node did
not get every header, honest sessions would lose copies that they need.

**A third cure was built, and taken back.** A new or rebooted node got another slot's header only while that had fewer than its n copies on nodes that stay. The test passed, and
2.5 times remained with nine racks. But repair stalled in full clusters: two seeds of `FullZones.HoldUpNoDrainOnceOtherZonesHaveRoom` failed, and 2 of 240 of `FullTargets`, against none
without it (simulated). A stalled repair is worse than an exceeded quota.

The traces showed two weaknesses that do not depend on headers, and which a next attempt must mend first. Bans of full nodes end between two passes, so four of them can take every turn
of a rebuild. And a move never ends if its new node is full, and each of its two nodes has a fragment that the other lacks.

**The fourth cure stayed.** It is the third, but only for extents in which a header has had fewer than its n copies with no failure to explain that. The steward notes this in the manifest, since its own
repair removes the evidence. An honest extent gets the note only after corruption, and its headers then still have n copies, so full clusters are repaired as before. A header on seven slots now grows to ten, and one on
ten to 14, as an honest one does. With nine racks, two still grow to five. That is about what k fragments of a block gain there, and an honest header with three corrupt copies needs it.

**So it stays open on nine racks.** `ThinHeadersOnNineRacks.AreNotMultipliedIfEachIsOnTwoSlots` stores 22.5 MB with a quota of 9.4 MB (simulated). Repair cannot tell those headers from honest
ones, so a cure has to charge for the missing copies when they are written. That is the option that lost above.

**Tests.** `ThinHeaders.*`. The fix costs one write to etcd for each forged extent (reasoned). The note is a new field, which an
earlier release ignores.

# L36: a block that was demoted inside the window stayed bulk after it had left and come back

**How it showed.** The caller demoted a block inside the critical window, an append moved the window past it, and a truncation during an outage
brought it back. It stayed bulk for good. It was noticed in the code during the fix of [L37](bug-L37-demoted-outside-the-window.md).

**The cause.** A demotion inside the window is noted, so that no late promotion undoes it. Only a write of the block ended that note.

**The fix.** An append now demotes the block that leaves the window even if that is bulk already, and the note counts only in a block's latest demotion.
Compaction already repeats the latest demotion before it drops its extent, so it needed no change. Ending the note with the truncation was
rejected, because compaction does not keep truncations.

**The second fix.** An append cannot demote a block that is lost together with its header, since that might be pinned. Such a block kept its note,
and stayed bulk if the truncation that brought it back could not promote it either. That append now says, in the header's new field `departs`, that the
block and those before it have left the window. This ends their notes and changes no class. Owners, readers and stewards all follow it.

Compaction keeps the extent of the last such record while a block that it covers is hidden. A later record stands for the earlier ones, so a growing
session keeps one extent more, whatever its window. Once the block's header is back, a plain demotion ends the note before that extent is dropped.

**Why it is safe.** The field can only make a bulk block of the window critical. Only an append behind a gap has it. The last release ignores it, and
behaves as it did before. Its compaction may drop the record.

**Tests.** `DemotedInTheWindow`, `DepartedBehindAGap`, and `Demotion.InsideTheWindowIsForgottenForGoodOnceTheBlockHasLeftIt` with compaction and a resume.

**The cost** (reasoned). Such an append gets no receipt, like any other that moves the window. It also counts as a demotion for the lowest block that its
extent changes, so a gap there hides as many blocks as it would have without the first one. A header has one more field.

**Since then,** [a class is a function](../../decisions/log/class.md), which has replaced this fix and renamed its tests.

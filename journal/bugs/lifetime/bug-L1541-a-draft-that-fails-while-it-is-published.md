# L1541: the check of an heir does not outlast a pause of its publisher

An independent test of real processes, by a model, cut the power of all of a draft's nodes while `publish` was closing the old session's mark, and paused the publisher for 20 s. The call succeeded, the old session
was gone, and the new one was lost. R20 said that the publisher checks again after 5 s.

**The cause.** A timer ended the check's life, and replies that wait in a socket are read before overdue timers. Within those 5 s, the draft could die unnoticed even without a pause.

**A first answer** was to weaken the guarantee. That was wrong: the old owner could get a write acknowledged after the draft had died, so the publication did come later.

**The fix.** The closing carries a deadline, which is compared when the old session's promises arrive, and before a session without an end is removed. It runs from the start of the check, since that check's replies may have
waited too. A miss changes nothing, and the heir is listed again without checksums. The first allowance is 100 ms. Each next one is twice what the last attempt took, but at most four times the last, so that one
stall does not excuse the next. The timer is gone.

A patch for 39d4699b listed every draft once more, and counted from the end of that. Since 0.4.0 checks the heir just before the closing anyway, a small draft needs no further listing. That check
alone had cured the patch's test on real processes (6 of 6 cases, measured), whose draft dies before the check.

**What it costs.** A draft whose check takes over 100 ms is listed again, a few times if it is very large (reasoned).

**What no design can remove.** The draft can die between its nodes' last answers and the arrival of the closing mark. Whoever sends that sees the same as if it died just afterwards.

**Tests.** `DraftThatDiesDuringItsPublication.ReplacesNothing`, `Replacement.EndsAlthoughEveryPromiseIsLate`.

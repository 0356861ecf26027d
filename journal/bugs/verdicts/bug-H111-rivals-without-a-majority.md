# H111: rivals kept a deletion from its verdict

**How it showed.** In seed 9215384 of the campaign on `7fc44d71`, a forced deletion timed out three times on a healed cluster. Half of the session's slots were gone, and its owner kept trying to take a new ballot.

**Cause.** The verdict *lost* needs 3 s without an answer from a majority. A refusal counted as such an answer, although one slot can give it, and the owner's ballots caused one every second or two.

**Fix.** Once a round has ended without a majority, refusals no longer start that time anew.

**Why it is safe.** The verdict still needs a round without a majority, a fresh manifest, and most slots to be gone or presumed dead.

**Test.** `DeletionBesideRivals.ComesToItsVerdict`.

**Cost** (reasoned). None.

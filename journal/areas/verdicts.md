# Verdicts of loss, and recovery

**What holds now.** There are [two errors](../decisions/verdicts/two-errors.md): *lost* needs proof and is final, while *lost for now* needs
only a clock. A slot is [gone](../decisions/verdicts/gone.md) only by its node's word or the operator's, and nothing is forced past silent
nodes. Whoever copies a block [says so first](../decisions/verdicts/ways-back.md). [A recovery](../decisions/verdicts/recovery.md) keeps
only writes that provably follow each other.

**What lost.** One error for both callers, the one that erases and the one that only wants to stop waiting. [A roll
call](../decisions/verdicts/lost-verdicts.md) that guessed which nodes were dead. Forcing a recovery or a deletion past silent nodes.

**What its bugs have in common.** Silence was taken for death: a flooded link, a paused process, a rack that was cut off, or a shortage on
the caller's own machine. Every fix that sharpened the guess found a new case, and they ended where the system stopped acting on guesses.
The rest are verdicts that came late or never.

<!-- tools/journal-index writes the rest of this page. -->

## Decisions

- [One meaning of gone, and one way to recover](../decisions/verdicts/gone.md)
- [When a silent holder may be given up for dead](../decisions/verdicts/lost-verdicts.md)
- [Recovering a session, and life after a loss](../decisions/verdicts/recovery.md)
- [Two errors for a loss](../decisions/verdicts/two-errors.md)
- [The ways back for a lost block](../decisions/verdicts/ways-back.md)

## Bugs

- [A suspect: *lost* without a proof](../bugs/verdicts/suspects-sessions.md)
- [W4: a flooded link made readable blocks *lost*](../bugs/verdicts/bug-W4-flooded-link.md)
- [L11: a forced deletion fenced nobody](../bugs/verdicts/bug-L11-forced-deletion.md)
- [H13: after `forget`, an open handle never got its verdict](../bugs/verdicts/bug-H13-forgotten-holders.md)
- [W13: a session that was lost for good came back](../bugs/verdicts/bug-W13-late-seal.md)
- [L19: a recovery that failed left an intact session lost](../bugs/verdicts/bug-L19-failed-recovery.md)
- [L24: a recovery without force erased what silent nodes had](../bugs/verdicts/bug-L24-silent-survivors.md)
- [W35: a listing that failed at a live holder counted as empty](../bugs/verdicts/bug-W35-failed-listing.md)
- [H36: with one rack left, *lost* came minutes late, and a forced deletion waited for it](../bugs/verdicts/bug-H36-lone-rack.md)
- [W36: `find` stayed *lost* after the headers had returned](../bugs/verdicts/bug-W36-find-stays-lost.md)
- [H39: no verdict while only one rack answered](../bugs/verdicts/bug-H39-lone-survivor.md)
- [W60: a session that was deleted by force could be resumed behind a partition](../bugs/verdicts/bug-W60-deletion-across-a-partition.md)
- [W61: a session that was recovered by force could be resumed as it was behind a partition](../bugs/verdicts/bug-W61-recovery-across-a-partition.md)
- [W62: the roll call gave up a rack whose link was flooded](../bugs/verdicts/bug-W62-roll-call-behind-a-flood.md)
- [W63: a link's first pause of over 5 s gives a false *lost*](../bugs/verdicts/bug-W63-first-long-pause.md)
- [W64: a rack that is cut off with etcd's majority takes the others for dead](../bugs/verdicts/bug-W64-cut-off-with-etcd.md)
- [H85: in a busy session, a block without a header was *unavailable* and not *lost*](../bugs/verdicts/bug-H85-gaps-in-a-busy-session.md)
- [H87: with most racks out, *lost* sometimes took over 15 s](../bugs/verdicts/bug-H87-late-verdict.md)
- [H105: with most racks out and 16 or more left, *lost* can take over 15 s](../bugs/verdicts/bug-H105-sixteen-survivors.md)
- [W110: a forced deletion or recovery could still seem final too soon](../bugs/verdicts/bug-W110-every-copy.md)
- [H111: rivals kept a deletion from its verdict](../bugs/verdicts/bug-H111-rivals-without-a-majority.md)
- [L131: an old owner's write is acknowledged after a forced recovery (fixed in part)](../bugs/verdicts/bug-L131-owner-after-a-forced-recovery.md)
- [W131: `skip_lost` marked an intact block as lost](../bugs/verdicts/bug-W131-skipped-intact-block.md)
- [H132: a write timed out beside withheld votes](../bugs/verdicts/bug-H132-write-beside-withheld-votes.md)
- [L140: nodes that did not notice their absence serve the owner after a forced change](../bugs/verdicts/bug-L140-absence-that-goes-unnoticed.md)
- [H155: a resume timed out without a verdict while a stub was withheld](../bugs/verdicts/bug-H155-no-verdict-beside-a-stub.md)
- [H158: an old handle never reported a loss if a holder's machine had been replaced](../bugs/verdicts/bug-H158-successor-at-the-address.md)
- [W198: a block that was lost for good comes back from a former holder](../bugs/verdicts/bug-W198-former-holder.md)
- [L205: a process that asked etcd ahead believed old slots unchecked](../bugs/verdicts/bug-L205-patience-used-up-ahead.md)
- [L206: a process that was paused after a cancelled check believed old slots unchecked](../bugs/verdicts/bug-L206-patience-used-up-in-a-pause.md)
- [L226: a process that is cut off after a cancelled check believes old slots unchecked](../bugs/verdicts/bug-L226-patience-used-up-while-cut-off.md)
- [H240: a read of a damaged block can time out in place of a verdict](../bugs/verdicts/bug-H240-no-verdict-on-a-damaged-block.md)
- [W241: a block is called lost although nodes that are up have enough of it](../bugs/verdicts/bug-W241-lost-beside-unfinished-moves.md)
- [W242: an owner is fenced after recoveries that failed](../bugs/verdicts/bug-W242-fenced-after-failed-recoveries.md)
- [H506: a client behind a flooded link was told *lost for now*](../bugs/verdicts/bug-H506-bystander-of-a-flood.md)
- [H510: a verdict waited for a node that was already presumed dead](../bugs/verdicts/bug-H510-a-proof-with-an-old-view.md)
- [H512: a stranger's greeting counts as a dead node's life](../bugs/verdicts/bug-H512-a-stranger-that-greets.md)
- [S605: a tenant's false vouch delays the verdicts of all](../bugs/verdicts/bug-S605-a-false-vouch.md)
- [H767: nodes that were slow to answer a revival were called silent](../bugs/verdicts/bug-H767-a-slow-revival-was-called-silent.md)
- [H820: a client that had been jammed called healthy holders silent](../bugs/verdicts/bug-H820-a-verdict-after-the-clients-own-jam.md)
- [W826: a salvage passed over a node that was starting](../bugs/verdicts/bug-W826-a-salvage-passed-over-a-starting-node.md)
- [W902: a client without descriptors called a healthy session *lost for now*](../bugs/verdicts/bug-W902-failed-dials-passed-for-dead-nodes.md)
- [W909: an empty block that was called *lost* came back](../bugs/verdicts/bug-W909-an-empty-block-came-back.md)
- [W1006: a client without ports called healthy sessions *lost for now*](../bugs/verdicts/bug-W1006-local-shortages.md)
- [H4023: an owner's handle says *lost* for ever, although its session was recovered (open)](../bugs/verdicts/bug-H4023-a-handle-stays-lost-after-a-recovery.md)

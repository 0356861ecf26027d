# W13: a session that was lost for good came back

**How it showed.** A roll had been chosen, and its seal was late. Half of the old extent's nodes then lost their votes. Callers
were told *lost* without `may_return`, on which they delete or recover a session. It came back with the seal, and its owner
went on saying *lost*. The outside review of `0f9f5e8` found it. The campaign allowed for a late seal.

**The cause.** An extent that can never have a majority again was taken for a log that can never go on.

**The fix.** While the manifest has a reserved successor, the error says that the session may return, and an owner keeps trying.
The survivors cannot show that no roll was chosen, because the nodes that would know are the ones that forgot. So the doubt
lasts until the seal comes or somebody recovers the session. `recover` needs no `force` for that, as before, and the error advises it.

**Tests.** `LateSeal`, and its twin `Recover.NeedsNoForceIfOnlyALateSealCouldBringTheSessionBack`.

**The cost** (reasoned). In this state the verdict takes 3 s instead of two round trips. A caller that deletes sessions only when they are
lost for good leaves such a session to the operator, whom `status` tells of it.

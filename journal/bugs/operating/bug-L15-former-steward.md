# L15: `ok-to-stop` said yes on the word of a former steward

**How it showed.** A steward missed a roll and went on vouching for the old extent. The new extent's nodes missed it too.
Two of them died, and `ok-to-stop` allowed a third to reboot. The outside review of `0f9f5e8` found it.

**Cause.** A node with a slot that is ahead of its copy of the manifest doubted that copy only if some node had started
since, because starts have revisions in etcd and deaths do not.

**Fix.** The cache remembers when it last began a linearizable read of each manifest. Such a node objects, and reads the
manifest, until that time is later than the last change among the members. The change only turns a yes into a no.

**Tests.** `Signals.NoNodeMayStopOnTheWordOfAFormerSteward`, and
`Unknowns.AfterAFailureANodeWithAnUnpublishedSlotVouchesOnlyOnceItHasAskedEtcd`, which has the twin.

**Cost (reasoned).** One read from etcd for each unpublished slot after each failure. If a node fails while etcd has no
majority, and some node has such a slot, `status` does not know the margin until etcd is back.

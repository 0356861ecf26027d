# L14: `ok-to-stop` said yes while fragments were known to be corrupt

**How it showed.** Scrubbers had dropped two fragments of each block, `status` said that no more racks may fail, and
`ok-to-stop` allowed a reboot that lost the blocks. The outside review of `0f9f5e8` found it.

**Cause.** A busy session always has a few fragments on their way, so missing fragments counted only after a holder had
changed, or while repair was stuck or paused. Corruption changes no holder.

**Fix.** A holder's alert says whether it has dropped something, and the steward counts that like a change of the holder:
the session is not whole until a later scan finds nothing to do. Until the steward has confirmed the alert, the holder
objects itself. The change only turns a yes into a no.

**The option that lost.** To object to every missing fragment would say no for as long as some session is being written.

**Tests.** `Signals.NoNodeMayStopWhileStatusSaysThatNoMoreRacksMayFail`, `after_corruption`, and
`Unknowns.NoNodeMayStopFromWhenCorruptionIsFoundUntilItIsRepaired`, which has the twin.

**Cost (reasoned).** After corruption is found, `status` does not know the margin until the steward's next scan. That is
about a second, or up to a minute if a pass is waiting for slow tasks.

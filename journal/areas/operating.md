# Monitoring, maintenance and releases

**What holds now.** A node serves [its metrics and the status page](../decisions/operating/monitoring.md) from its own loop. Whether a node
[may stop](../decisions/operating/safe-to-stop.md) is a fact about the sessions, which one survey decides for every command. [One
wheel](../decisions/operating/packaging.md) serves most systems. Releases [negotiate nothing](../decisions/operating/upgrades.md).

**What lost.** A readiness that asked only whether the starting node's own loss had been repaired.

**What its bugs have in common.** `status` or `ok-to-stop` said that all was well because a new way to be unwell had not been added to their
lists: a withheld vote, a stalled disk, a missing key. A few raised an alarm too early.

<!-- tools/journal-index writes the rest of this page. -->

## Decisions

- [Monitoring on the node's own thread](../decisions/operating/monitoring.md)
- [One wheel, an image and a chart](../decisions/operating/packaging.md)
- [When it is safe to stop a node](../decisions/operating/safe-to-stop.md)
- [Upgrading rack by rack](../decisions/operating/upgrades.md)
- [Wire version 5, and a version of the cluster in etcd](../decisions/operating/wire-version-5.md)

## Bugs

- [T1: `status` said that all is well while nearly all racks were down](../bugs/operating/bug-T1-all-is-well-with-few-racks.md)
- [T2: nobody was paged for a session whose majority was dead](../bugs/operating/bug-T2-dead-majority.md)
- [T3: `status` said that four more racks may fail, where two may](../bugs/operating/bug-T3-missed-bulk-block.md)
- [T4: `status` counted on a node that refused every token](../bugs/operating/bug-T4-wrong-clocks.md)
- [T5: `status` did not name the sessions that a restore of etcd had lost](../bugs/operating/bug-T5-sessions-lost-by-a-restore.md)
- [T6: `status` missed the blocks that a recovery had left without a record](../bugs/operating/bug-T6-blocks-without-a-record.md)
- [L7: a node that was cut off said that the next may be rebooted](../bugs/operating/bug-L7-cut-off-node-is-ready.md)
- [T7: `status` called readable blocks behind a gap lost](../bugs/operating/bug-T7-blocks-behind-a-gap.md)
- [T8: no alert fired for two outages](../bugs/operating/bug-T8-alerts-for-outages.md)
- [T9: the margin in `status` ignored headers](../bugs/operating/bug-T9-margin-of-headers.md)
- [L14: `ok-to-stop` said yes while fragments were known to be corrupt](../bugs/operating/bug-L14-stop-after-corruption.md)
- [L15: `ok-to-stop` said yes on the word of a former steward](../bugs/operating/bug-L15-former-steward.md)
- [L28: `ok-to-stop` said yes for a session that had no steward](../bugs/operating/bug-L28-session-without-a-steward.md)
- [L38: allowed reboots destroyed a session whose manifest was damaged](../bugs/operating/bug-L38-reboots-beside-a-damaged-manifest.md)
- [T60: `ok-to-stop` counted on a node that lacked the newest token key](../bugs/operating/bug-T60-stale-token-keys.md)
- [L61: `ok-to-stop` did not wait for the repair of a session whose end had been unknown](../bugs/operating/bug-L61-end-known-again.md)
- [T102: `status` said that repair is idle while a session could not be reached](../bugs/operating/bug-T102-idle-beside-an-unreachable-session.md)
- [T103: `status` and `ok-to-stop` counted a vote that was withheld](../bugs/operating/bug-T103-withheld-vote.md)
- [T104: `status` went on counting a lost block of a deleted session](../bugs/operating/bug-T104-stale-note-of-a-loss.md)
- [L111: `ok-to-stop` and `status` counted the votes of a node with the alarm of a restore](../bugs/operating/bug-L111-votes-under-an-alarm.md)
- [H181: `status` called everything readable while all of etcd was down](../bugs/operating/bug-H181-status-without-etcd.md)
- [T200: `status` called everything readable at the moment that a loss was found](../bugs/operating/bug-T200-readable-as-a-loss-is-found.md)
- [T302: the count of lost blocks was above zero after only two racks had died](../bugs/operating/bug-T302-loss-on-show.md)
- [T303: `status` showed too small a margin after reboots](../bugs/operating/bug-T303-margin-behind-a-handshake.md)
- [W603: `status` called a restored session lost, and advised deleting it](../bugs/operating/bug-W603-restored-session-stays-lost.md)
- [W604: `status` promised that removed disks outlive a power cut](../bugs/operating/bug-W604-removed-disk-goes-unnoticed.md)
- [W605: repair was called idle while sessions lacked their tolerance](../bugs/operating/bug-W605-idle-without-the-tolerance.md)
- [L609: an allowed reboot turned *lost for now* into *lost*](../bugs/operating/bug-L609-stop-spends-a-lost-blocks-return.md)
- [H704: with zones, a cluster that refused all new data paged nobody](../bugs/operating/bug-H704-no-alert-for-too-few-zones.md)
- [W801: `status` called sessions lost that were waiting for their revival](../bugs/operating/bug-W801-lost-before-a-revival.md)
- [W803: small faults of `status` and the alerts](../bugs/operating/bug-W803-small-faults-of-status.md)
- [H1013: after a power cut no node got ready, although all sessions were whole](../bugs/operating/bug-H1013-no-node-gets-ready.md)
- [H1019: `update-racks` failed in three ways under a real scheduler](../bugs/operating/bug-H1019-update-racks-under-a-real-scheduler.md)
- [L3003: `ok-to-stop` allowed a reboot that destroyed sessions which `recover` would have brought back](../bugs/operating/bug-L3003-allowed-reboots-destroyed-remains.md)
- [W3010: `status` called everything readable beside lost sessions](../bugs/operating/bug-W3010-readable-beside-lost-sessions.md)
- [L3011: three callers of `ok-to-stop` each got a yes](../bugs/operating/bug-L3011-one-margin-for-many-callers.md)
- [W3012: `/ok-to-stop` counted on a node that had missed the change of authority](../bugs/operating/bug-W3012-missed-authority.md)
- [L3014: with `kernel.shm_rmid_forced`, a clean restart of all nodes made every session *lost*](../bugs/operating/bug-L3014-forced-removal-of-segments.md)
- [H3038: a full pipe of the log, or a hung folder of settings, stops a node (open)](../bugs/operating/bug-H3038-a-stalled-pipe-or-folder-stops-a-node.md)
- [H3056: nobody is paged while no session can be opened (open)](../bugs/operating/bug-H3056-nobody-is-paged.md)
- [L4145: `ok-to-stop` forgot the remains on a node that was down](../bugs/operating/bug-L4145-remains-on-a-silent-node.md)

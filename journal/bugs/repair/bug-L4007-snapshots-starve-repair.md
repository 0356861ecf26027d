# L4007: an owner that kept taking snapshots starved its session's repair

An independent test of the core, by a model, found it before 0.4.0 was released.

**How it showed.** An owner called `snapshot(keep_last=1000)` back to back, with labels of 200 bytes, and wrote nothing. Three racks failed, and repair had not ended 100 s later,
when three more cost a fork its blocks. That was on three busy cores.

**Causes.** Each removed snapshot ended a scan, which [L3001's fix](bug-L3001-a-long-session-that-is-written.md) cured. The run still failed with that alone, three times of three. The steward sent
next to nothing, and received 5 MB of hints a second, each with the whole manifest of 320 KB. Hints and the steps of a scan share one queue, in the order of arrival, and on a busy machine that
queue gets an eighth of the thread. So each of a batch's hundreds of steps waited behind a growing backlog (reasoned from those counters).

**Fix.** A hint of 64 KiB or more ranks 2 s behind other idle work, and a later one for its session takes its place on that connection. A rank alone would not do, since the backlog
would grow until its oldest hint was due again. Replacing alone would still put a hint before every step.

**Test.** `NodesOrder.ServesOnlyTheLatestBulkyHintOfASessionAndRepairBeforeThat` fails without it. The simulator has no processor time, so no scenario shows it. On real processes, repair ended after 21 s (one run).

**Cost.** A node that has other idle work hears of such a manifest up to 2 s later. Hints that a gateway sends in batches are not replaced. Each snapshot still sends the whole manifest to every holder.

# L1003 and L1011: a draft that had lost a block replaced an intact session

Both are fixed by [one way to decide a replacement](../../decisions/lifetime/one-way-to-replace.md).

**L1003.** The old session's machines lose power, so a replacement ends *in doubt*. More of the draft's racks fail than a bulk block tolerates, and the old
machines return with their disks. The name then led to the draft, whose block was *lost*. An independent test of real processes showed it in 3 runs of 3 on
busy cores and 2 of 5 on idler ones (measured), because it is a race with the steward's revival.

A deletion never revived a session, since it can do without a mark. So the old session had no known end, and its heir needed only an end itself.
[L831's entry](bug-L831-L832-heirs-that-wait.md) had suspected this. With the nodes' own revival held back, the simulator showed it every time, for a resume,
an open, a recovery, a discard, a second `publish` and the steps of repair. After a rollback of etcd the old session stayed, as it should.

**L1011** had only been read in the code: a running publisher renews an heir that another caller has cancelled as unfit. It is real (simulated), and it is one
case of a wider fault. A publisher checked its draft once, when the call began. So any delay would do, such as a slow etcd, with no cancellation at all,
and `publish` reported success.

Two more ways were found by reading, and closed with these:

- A caller that had checked one heir could load a later manifest while it looked for the mark, and close that for another heir. A deletion now names the tenure
  that it is for. No test forces this one.
- An operator could `recover` a waiting heir by its hidden name, with writes missing, and it still counted as whole. `RecoveredHeir.*` tests that.

**L1226** was a remainder of that fix, which an independent test of real processes found. The publisher was exempt from the test for recoveries, on the wrong guess that a
recovery would have fenced it. A publisher that was paused meanwhile replaced an intact session with a draft of no blocks. The exemption is gone, so a draft that may lack writes
replaces no intact session, even if its owner knows of the recovery. The test is also made on the manifest with which the check ends, since the first one may be stale, and a
second recovery after a rollback counts too. Those two were reasoned, and no test forces them.

**Tests.** `RebootedTarget*`, `SlowPublisher.*`, `shardkeep-sim --heirs`, and the search with a power cut in spec/replacing.pml. The last two catch both bugs when they are planted.

# H4004: drops of one session's snapshots side by side end in doubt (open)

[An independent test of the core](../../runs/independent-tests-of-0.4.0-as-landed.md), by a model, found it in 0.4.0.

**How it showed.** Of 1,000 drops in one `gather`, 836 and 939 were *in doubt* after 30 s, on three cores and with no fault. Another client's create took 2.4 s instead of 0.03. One at a time, all took 8 s.

**Cause.** Each drop is a swap of the whole manifest. A loser tries again at once, up to 32 times, and the client then sends it again. So the writes to etcd grow with the square of the drops.

**Proposed cure (untried).** Merge a gateway's waiting edits of one manifest into one swap, or line up a client's drops by session.

**Test.** `test_a_sessions_snapshots_can_be_dropped`, in [tests/processes/open](../../../tests/processes/open). It showed in one run on 0.4.0, and the control passed.

# H4023: an owner's handle says *lost* for ever, although its session was recovered (open)

[An independent test of the record of clients' requests](../../runs/independent-tests-of-0.4.0-as-landed.md), by a model, found it in 0.4.0.

**How it showed.** Two of three machines rebooted, and the owner was told *lost*. `recover` kept everything, and a new owner read it. The old handle still said *lost*, so a worker that starts afresh on that error would delete another owner's live session. A handle that had made no call before the recovery was *fenced*. [W2000](../libraries/bug-W2000-the-server-stayed-lost.md) had mended this only in the HTTP server.

**Cause.** `owner.cc` passes the loss to `fence`, which is permanent.

**Proposed cure (untried).** Let such a handle look at the manifest again, and say *fenced* once there has been a recovery.

**Test.** `test_the_old_owner_of_a_recovered_session_is_fenced`, in [tests/processes/open](../../../tests/processes/open). It showed in one run on 0.4.0, and the control passed.

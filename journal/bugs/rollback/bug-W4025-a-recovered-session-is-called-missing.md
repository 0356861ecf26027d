# W4025: `accept-restore` says that a session which it has recovered is not in the snapshot (open)

[An independent test of the record of clients' requests](../../runs/independent-tests-of-0.4.0-as-landed.md), by a model, found it in 0.4.0.

**How it showed.** A forkable create raised `Exists`, 3 to 10 s before etcd was rolled back. `accept-restore` then named the live session as "Not in the snapshot", although it was whole. `ok-to-stop` refused, and suggested `rm`, which would have deleted it. All forkable sessions went on sparing meanwhile.

**Cause.** A forkable create places its slots under a draft's name before it learns that the name is taken (`create.cc`). `later_sessions.cc` lists those empty slots by the public name.

**Proposed cure (untried).** Leave slots out of that list if they hold no record and never became a session.

**Test.** `test_a_recovered_session_is_not_said_to_be_missing_from_the_snapshot`, in [tests/processes/open](../../../tests/processes/open). It showed in one run on 0.4.0, and the control passed.

# H1018: after a second rollback, `accept-restore` refused seeds without an id

If the snapshot is from before an earlier rollback, a node that restarts can read no members from it. The command learned the cluster's id from the member list, so it failed for ever
with "this node is still learning the member list", and so did `status`. An independent test of real processes found it. With the id in the seeds, the command lost nothing.

The command needs only the id, which every answer to a ping carries. It now lets the seeds vote on that, as a client does. A node that has noticed a rollback and has no members answers a
request for them with its alarm, so `status` names the rollback and the command to run.

**Test.** tests/processes/rollback/test_second_rollback.py.

# W4024: after a rollback, `status` calls a deleted parent's freed blocks lost (open)

[An independent test of the record of clients' requests](../../runs/independent-tests-of-0.4.0-as-landed.md), by a model, found it in 0.4.0.

**How it showed.** A parent wrote three blocks after its snapshot, and was forked and deleted, so those blocks were rightly freed. After a rollback of etcd the child was whole and `accept-restore` counted no loss, but `status` said that three blocks were lost, under a name that `ls` lacks. That lasted until `--free-later-sessions`, which is just the time in which an operator looks for a newer backup.

**Cause.** `has_ended` in `kept_records.cc` is false while a manifest spares, so the retired session's own blocks count again.

**Proposed cure (untried).** Let sparing keep those blocks without counting them.

**Test.** `test_the_freed_blocks_of_a_deleted_parent_are_not_called_lost`, in [tests/processes/open](../../../tests/processes/open). It showed in one run on 0.4.0, and the control passed.

# H3034: nodes stay with a member of etcd that lags (open)

A test of what shardkeep assumes of its machines and of etcd, by a model, found it on `39d4699b`.

**How it showed.** One follower got everything 4 s late, while sessions were created all the time. Three racks that rebooted were not ready after 60 s in 7 runs of 8, and `status` had no alarm. With that member dead they were ready within 8 s, and killing it ended the wait in 9 to 30 s.

**Cause.** By the code, `LeaderCall::on_probe` takes the member's rising revision for a queue, and waits. The deadline leaves the preferred member as it is.

**Proposed cure (untried).** Go to another member after a timeout.

**Test.** `test_rebooted_racks_get_ready_beside_a_healthy_majority`, in [tests/processes/open](../../../tests/processes/open). It showed in one run on 0.4.0, and the control passed.

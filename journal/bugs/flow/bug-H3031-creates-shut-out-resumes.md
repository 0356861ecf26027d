# H3031: creates that wait for a slow etcd shut out resumes (open)

An independent test of an overloaded etcd, by a model, found it on `39d4699b`.

**How it showed.** On nine nodes, with etcd answering a second late and 1,000 creates a second, the median resume took 12 to 14 s, and 8 and 9 of 40 failed after 30 s. Without creates, each took 1.0 s.

**Cause.** A gateway holds 4,096 requests of all kinds. Changes wait there without a deadline, and clients repeat them at other gateways until all are full. `Gateway::handle` then refuses lookups too.

**Proposed cure.** Give lookups room of their own, and let an owner's roll skip the queue. With a trial of that, the slowest resume took 1.03 s. It has been through neither the simulator nor the other tests.

**Test.** `test_resumes_go_on_while_etcd_is_slow`, in [tests/processes/open](../../../tests/processes/open). It did not show in two runs on 0.4.0, whose slowest resume took 1.4 s. No change is known that cures it: the limit and the refusal in `Gateway::handle` are as they were. The cores were overloaded, so the creates may have fallen short of their rate.

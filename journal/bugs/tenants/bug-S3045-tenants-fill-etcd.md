# S3045: tenants within their quotas fill etcd (open)

A check of the faults that the documents admit, by a model, found it on `39d4699b`.

**How it showed.** With etcd's size and the quotas scaled down alike, enough tenants filled etcd by plain creates, and another could then not even delete. At 1/128 of both defaults, four tenants used 16%, and the 26th filled it. At full size that is about three million sessions (extrapolated). It does not show in every run.

**Cause.** Nothing bounds the sum of the tenants' quotas in etcd.

**Proposed cure (untried).** Refuse creates as *full* once etcd is three quarters full, which keeps room for deletions and repair.

**Test.** `test_another_tenant_can_still_delete`, in [tests/processes/open](../../../tests/processes/open). It showed in one run on 0.4.0, and the control passed.

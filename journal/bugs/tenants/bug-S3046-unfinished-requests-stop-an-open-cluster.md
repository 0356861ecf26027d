# S3046: one caller's unfinished requests stop an open cluster (open)

A check of the faults that the documents admit, by a model, found it on `39d4699b`.

**How it showed.** A caller began 114 requests at each node, and sent only their first 20 bytes. The nodes then refused everybody. That takes frames made by hand, from somebody who could also delete everything. Real clients caused no refusal, even with 60,000 creates beside a frozen etcd.

**Cause.** A node charges a request's announced size at once, and without tokens all callers share one allowance.

**Proposed cure (untried).** Charge bytes as they arrive, and close the connection that holds the most.

**Test.** `test_others_are_served_beside_unfinished_requests`, in [tests/processes/open](../../../tests/processes/open). It showed in one run on 0.4.0, and the control passed.

# H4180: a node dialled an etcd with a bad certificate again and again, and did not say why

CI found it in the fix of L1130, before any release. With a wrong address in etcd's certificate, `status` said only that etcd did not answer.

**The cause.** Each connection first asks for etcd's status. A refusal of that question was taken for a member that does not tell, so the transaction went on. But a refused certificate also ends the connection, so the transaction
made a new one, and asked again without a pause.

**The fix.** A refusal that has ended the connection is the transaction's error.

**Tests.** `test_status_says_why_etcd_cannot_be_used_and_does_not_blame_its_quorum`, which failed in 5 of 5 runs without the fix.

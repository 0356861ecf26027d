# W908: nodes counted on a member whose certificate had expired

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Two of 14 nodes missed their renewal. `/ok-to-stop` allowed a stop, after which new clients got *lost for now*.
The command refused, since it dials afresh.

**Cause.** The survey uses the connections between nodes, which stay open and are not checked again.

**Fix.** A node says in its part of the survey whether it would accept its own certificate, as it tells its clock and keys.

**Test.** `test_nodes_do_not_count_on_one_whose_certificate_has_expired`, which fails without the fix.

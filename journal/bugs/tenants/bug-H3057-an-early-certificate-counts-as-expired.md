# H3057: a certificate that is loaded a few seconds early counts as expired from then on (open)

An independent test of the operator's tools, by a model, found it on `39d4699b`.

**How it showed.** The authority's clock was 5 s ahead. 15 s after the certificate had become valid, new clients were served, but `ok-to-stop` refused because it had "expired". Copying the same files again changed nothing.

**Cause.** `shared_key.cc` verifies the certificate once, as it is loaded, and stores any failure as an expiry at time 0.

**Proposed cure (untried).** Keep both ends of the validity, and compare them with the clock when asked.

**Test.** `test_nodes_may_be_stopped_after_a_renewal`, in [tests/processes/open](../../../tests/processes/open). It showed in one run on 0.4.0, and the control passed.

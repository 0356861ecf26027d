# H3056: nobody is paged while no session can be opened (open)

An independent test of the operator's tools, by a model, found it on `39d4699b`.

**How it showed.** A real Prometheus ran the packaged rules. When the nodes' common certificate expired, new clients failed, and 60 s later no alert was even pending. When five of ten racks lost power at a tolerance of 2, sessions were *lost for now*, and after 200 s the only alert was the ticket for dead nodes.

**Cause.** The certificate's state reaches only the survey, and no metric. `repair_pass.cc` counts a session without a majority as a lost block only if most members are up, and no rule reads `shardkeep_sessions_in_trouble`.

**Proposed cure (untried).** Export the certificate's end, with a rule that warns beforehand, and page on sessions in trouble.

**Tests.** `test_somebody_is_paged_when_*`, in [tests/processes/open](../../../tests/processes/open). Each showed in one run on 0.4.0, and the controls passed.

# T4: `status` counted on a node that refused every token

**How it showed.** With one clock two hours ahead, `status` allowed a stop after which no session could be resumed. Found by
the outside review of `0f9f5e8`.

**The cause.** Tokens expire by each node's clock, but nodes know each other by certificate, so none noticed. The simulator
has no tokens.

**The fix.** A secure node adds its wall clock to its part of a survey. A node that is more than a minute from the median
makes the answer uncertain, unless it is itself to be stopped. So `status` raises an alarm and claims no margin, and
`ok-to-stop` and `/readyz` wait. Watching for refused tokens lost, because an idle cluster shows none.

**Tests.** `test_status_does_not_count_on_a_node_whose_clock_makes_it_refuse_every_token`,
`test_only_the_node_with_the_wrong_clock_may_be_stopped_until_that_is_set`, and `Survey.SaysNoWhileAClockIsFarFromTheOthers`.

**The cost,** by reasoning: maintenance of a secure cluster waits until its clocks agree within a minute, even if no token
expires.

# T200: `status` called everything readable at the moment that a loss was found

**How it showed.** Three of 14 racks die, and take a bulk block with them. For about three seconds `status` says that it does not know. A call
at the end of that time says "Everything is readable, and any 5 more racks may fail", and the next one reports the loss. An independent audit
found it on real processes, on `3f380b07`, in 10 of 10 tries with six callers that asked without a pause.

**The cause.** `ReportCollector` took the number of lost blocks from the nodes' reports, which it asked for once, at the start. Whether the answer
is certain comes from the survey, which ran beside them and asks again until every steward has scanned its sessions. The survey does not
count lost blocks. So the headline joined "nothing is lost" from before a scan with "certain" from after it.

**The fix.** The reports are asked for after the survey has ended, so they are never older than it. The audit's scene had 18 such answers before, and none after.

**Tests.** `test_status_does_not_call_everything_readable_as_a_loss_is_found` fails without the fix.

**The cost** (reasoned). While a node is silent and not yet counted as down, `status` can take 2 s longer.
